# A batch without records sent kafka-go back to offset 1

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** At the end of a topic whose last offsets were unused, kafka-go 0.4.51 read the topic again once a second. It got 55 records of 10.

**Cause.** A consumer is led over such a gap by a batch without records. If an answer has nothing else, that client goes on after the last record of the answer, which it takes to be at offset 0.

**Fix.** The last batch with records now covers the gap, if there is one. Otherwise the empty batch is still needed, or other clients would wait for ever to reach the end. kafka-go leaves an answer unread if its high watermark is the offset that was asked for. So a fetch in version 10 or earlier, which is all that it speaks, is told that offset as the end. No record lies beyond it, and the next fetch has the later end.

**Cost.** None.

**Test.** `a_gap_gets_a_batch_of_its_own_only_if_no_record_comes_before_it`.

# A batch of Kafka's that had overtaken another was called out of order

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** A broker was paused for six seconds while librdkafka wrote to several partitions. Up to 493 of 662,000 records were stored twice, with no error. And when a hold on producers ended, up to 3 of 10 new producers ended with the fatal error `UNKNOWN_PRODUCER_ID`.

**Cause.** One batch was dropped or refused, and its successor reached the topic first. The topic called that out of order, or its producer unknown. At the first code librdkafka raises its epoch for all partitions, so the batches that the paused broker had stored without an answer were new to their topics. The second is fatal for a batch that has been resent.

**Fix.** Such a batch gets `NOT_ENOUGH_REPLICAS`, at which clients only send it again. [The design](../kafka-sequences.md) says how a real gap is told from that, and what it costs.

**Tests.** `a_batch_that_has_overtaken_another_is_only_sent_again`, `a_second_batch_is_not_stored_before_the_first` and `a_batch_whose_predecessor_was_given_up_is_out_of_order`.

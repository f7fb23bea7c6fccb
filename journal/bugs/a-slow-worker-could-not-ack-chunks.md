# A slow worker could not ack a chunked message in a transaction

**Found by** an independent test of clients, with Java's stock client and no fault.

**How it showed.** A lone worker took 12 s over a message of 6 MB. Every ack of it in a transaction failed as "acknowledged already", so it was never billed.

**Cause.** Java's ack names every chunk. The early ones count as acked once they are passed, and were told from acked messages only by their sizes, which are summed after some seconds.

**Fix.** A subscription remembers the early chunks that it has sent until their message is acked, up to the oldest 16,384. After a takeover it learns them again as it redelivers.

**Test.** `a_chunked_message_can_be_held_once_however_long_its_work_takes`.

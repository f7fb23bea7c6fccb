# Delayed messages ended Python's recount too soon

**Found by** an independent check of a record of clients under kills, which lacked 59 of 384,960 confirmed messages. With a batching delay of 300 ms, one restart of a broker lost 1,443 of 15,000.

**Cause.** Under Pulsar's deduplication, a recount was over once a send that followed a pong had had its receipt read, since that send would have flushed any older batch. A delayed message flushes nothing.
The old batch then came with its high ID, which closed every gap below it, and the recounted messages were dropped as repeats.

**Fix.** During a recount, only a send that is not delayed counts as that flush, for 5 s by the client's clock. At first there was no such bound, and an independent test found that a producer of nothing but delayed messages then had every repeat stored.

**What is left.** A batching delay of over 5 s can still meet the loss, and a delayed message that is repeated within those 5 s is stored twice.

**Test.** `delayed_messages_that_overtake_python_s_old_batch_do_not_end_the_recount`.

# A Kafka producer's resend fell out of the window

**Found by** [an independent test](../promise-check-runs.md#kafkas-clients-and-the-features-beside-them), once in nine runs under faults, at `b8f194e0`.

**How it showed.** A broker was paused. Two of Java's idempotent producers then got `OUT_OF_ORDER_SEQUENCE_NUMBER` for the same batches once a second, on two and three partitions, for as long as they were watched. They confirmed nothing more on those partitions. Their `request.timeout.ms` was 4 s, and their delivery timeout 300 s. Nothing that was acknowledged was lost.

**The likely cause**, from the clients' logs and receipts. Java allows five requests for each connection, and not for each partition. Five requests waited at the paused broker, which had stored their batches but had not answered. The client learned of the new owner, sent it the next batches, and had receipts for those for three seconds. Only then did the old requests time out. A partition keeps a producer's last five batches, so it no longer knew the resends, and called them out of order. Java repeats such a batch until its delivery timeout.

**What was not checked.** The run did not judge what Java did after that timeout. It then raises its epoch, and might store again a batch that is still waiting.

**Fix.** What is stored of a producer has no gap within one epoch. So a batch that ends before its producer's last one has been stored, and is answered with `DUPLICATE_SEQUENCE_NUMBER` after a barrier. Clients take that for a success without an offset. Sequence numbers wrap, so "before" means less than half way round, and no further back than the topic has messages.

**Test.** `a_resend_from_before_the_last_five_batches_counts_as_stored`, with the planted bug `old-resend-is-out-of-order`. No test forces the pause with Java's client itself.

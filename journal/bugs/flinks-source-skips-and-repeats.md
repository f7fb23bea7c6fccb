# Flink's source skips the rest of a batch, and repeats after a reconnection

**Found by** an independent test of connectors, with the stock source 4.1.0-1.18 and the exactly-once sink. It was not compared with Pulsar.

**How it showed.** With batched input, one task's failure lost 75 of 9,000 messages. One kill of the brokers committed 59 twice.

**Cause**, from the connector's source. `CursorPosition` restores a checkpoint by a seek to the next entry, past the rest of the checkpoint's batch. And the reader drops nothing that is redelivered after a reconnection.

**Why the server cannot mend it.** That seek has the same bytes as one that means to skip the batch. What is redelivered was never acked, so to hold it back would lose it for any other consumer.

**Test.** None: CI does not install Flink.

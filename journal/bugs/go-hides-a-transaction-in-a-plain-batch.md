# Go hides a transaction's message in a plain batch

**Found by** an independent test of billing. A Go producer with default batching sent a plain message and then one in a transaction. A reader got 10 of 10 aborted messages. **It is open.**

**Cause.** In 0.21.0, `batchContainer.Add` names a transaction only for a batch's first message. Nothing else in the send differs from a plain batch, and an attach does not say whether its producer batches or uses transactions.

**What the broker could do.** The only sign is the call that adds the topic to the transaction, which goes to the coordinator over another connection, and names no producer.
The coordinator would have to tell the topic's owner, durably, before it answers. The owner would then refuse every unlabelled batch of Go's from that host and subject, and go on refusing it after the transaction's end, since Go resends a refused batch until it times out.
That also stops a sound plain producer beside an unbatched transactional one, which is what the manual advises. It has not been built.

**Test.** The case `transactions/go-aborted-joins-a-plain-batch`.

# Go hid a transaction's message in a plain batch

**Found by** an independent test of billing. A Go producer with default batching sent a plain message and then one in a transaction. A reader got 10 of 10 aborted messages.

**Cause.** In 0.21.0, `batchContainer.Add` names a transaction only for a batch's first message. Nothing else in the send differs from a plain batch, and an attach does not say whether its producer batches or uses transactions.

**Fix,** in `topics/src/quirks/hidden_sends.rs`. The only sign is the call that adds the topic to the transaction, for whose answer the client waits. The coordinator now passes it on to the topic's owner, which saves it and answers.
A later batch of Go's with the same subject waits until a send names that transaction. If none does in 3 s, or 15 s after a takeover, its producer is evicted.
The client would resend a refused batch for ever. So its next attach is refused with the error for a full backlog, at which it fails its pending sends with our explanation, and goes on.
A producer is spared if it was created since, if its request IDs show it to be another client's, or if it or its namespace has `unmixed-batches`.

**Cost.** A transaction of Go's waits for one more sync for each topic that it sends to. A worker that dies between its call and its send, or whose client fails that send, can fail the pending sends of a sound Go producer on that topic, once.

**Bugs of the first fix,** from an independent test. A producer that batched by key, or began with a delayed message, still hid its second message; now whoever has named the transaction stays suspect.
And another process's plain producer lost thousands of sends to a worker's oversized message. It is now also spared if the request that created it has a higher ID than the call, or too low a one for a client with transactions. That is not known after a reconnection.
It also lost them while a worker's send was stuck at a paused broker. So while any of the topic's clients has yet to come back, the wait is 75 s.

**Rejected.** Suspecting only the caller's host: behind two proxies, one client has two addresses.

**What is left.** A batch passes if it reaches no broker until 90 s after the abort, or is still open in the client when its producer's other sends are failed.
So does one whose transaction also sends to that topic through a second, unbatched producer, or had sent there before a takeover without leaving its label on later batches.

**Tests.** `pulsar/src/tests/hidden_sends.rs`, and the case `transactions/go-aborted-joins-a-plain-batch`.

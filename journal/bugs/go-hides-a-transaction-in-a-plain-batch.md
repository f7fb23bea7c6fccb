# Go hid a transaction's message in a plain batch

**Mended**, in `topics/src/quirks/hidden_sends.rs`, by a refusal that replaced two rounds of guessing.

**Found by** an independent test of billing. A Go producer with default batching sent a plain message and then one in a transaction. A reader got 10 of 10 aborted messages.

**Cause.** In 0.21.0 and 0.22.0, `batchContainer.Add` names a transaction only for a batch's first message. Nothing else in the send differs from a plain batch, and an attach does not say whether its producer batches or uses transactions.

**Fix.** The only sign is the call that adds the topic to the transaction, for whose answer the client waits. The coordinator passes it on to the topic's owner, which saves the caller's subject and then answers.
From then on the topic refuses that subject's Go batches of several messages, unless the producer or its namespace has `unmixed-batches`. A batch of one without a label is certainly plain, and is stored. So a producer that only calls `Send` notices nothing.
The refusal comes after deduplication, so the resend of a batch that was stored earlier still gets its receipt.
The client would resend a refused batch for ever. So its producer is evicted, and its next attach is refused with the error for a full backlog, at which it fails its pending sends with our explanation, and goes on.

The subject is saved in the record that release 0.1.0 used for an announcement. That needs no new format, so the refusal also survives a takeover between two upgraded brokers before the upgrade is finalized.

**Cost.** A transaction of Go's waits for one more sync for each topic that it sends to. A sound Go producer that batches on that topic under the same subject fails until it is given the property.

**What was tried first.** A batch waited until some send had named the announced transaction, and failed after 3 s, or 15 s after a takeover, or 75 s while any client was absent. The announcement was forgotten 90 s after an abort.
A producer was spared if it had been created since, or if its request IDs showed it to be another client's. Each independent test found a narrower remainder:

| Remainder | Why |
|---|---|
| An aborted message was shown. | Its batch came after the 90 s, was still open when the other sends were failed, or the transaction also used a second, unbatched producer. |
| Another process's producer lost thousands of sends. | A worker had died between its call and its send. Request IDs say nothing after a reconnection. |

The refusal deleted the four timers, the queue of suspects and the reading of request IDs.

**Rejected.** Suspecting only the caller's host: behind two proxies, one client has two addresses.

**Where it ends.** `ledgerline topics allow-batches` makes a topic forget its subjects, and so does its deletion. A transaction that was announced before the deletion, and sends to the topic that is made in its place, is not known there.

**Tests.** `pulsar/src/tests/hidden_sends.rs`, and the case `transactions/go-aborted-joins-a-plain-batch`.

# Go's plain ack covered a message whose transaction was aborted

**Mended**, in `topics/src/quirks/repeated_batch_acks.rs`. Found with a stock client and no fault.

**Conditions.** A batch has messages *a* and *b*. A Go consumer acks *a* in a transaction, aborts that, and acks *b* outside any. Then *a* never came again.
The same happened if the transaction was still open, or its ack was refused or lost with the connection.

**Cause.** The client's ack names every message of the delivery that it has ever acked. The broker allowed for that only in a transaction's ack.

**The mend.** Nothing on the wire says which delivery an ack is for. So once Go has used a transaction on a subscription, that subscription refuses a plain ack of Go's that names several messages of a batch, of which any is unacked. The state ledger keeps that, until `ledgerline topics allow-batches`.
The owner learns it from the call that adds the subscription to the transaction, for whose answer the client waits before it acks. The coordinator passes that on, even if the transaction has ended, which costs each of Go's transactions one more sync for each subscription.
That letter is new, so until an upgrade is finalized the owner learns it only from the first such ack that arrives. The call now needs the right to consume, or anybody could have another tenant's acks refused.
An ack that names one message leaves no choice, and is believed. The refused messages are not sent again at once: a client without `EnableBatchIndexAcknowledgment` would be refused for ever, as fast as it could ack.

**The first mend** remembered what each transaction's ack had covered, spared those messages from a plain ack, sent them again, and believed the acks after four fruitless deliveries. It took 400 lines, and could not be completed.
A worker that sat on a delivery from before a takeover, while another finished a later one out of order, still covered a message whose ack had been lost.
Let *a* and *b* be left. Two plain acks of one delivery, gathered, name both, and must be believed some time or they come for ever. A plain ack of *b* after a lost one of *a* has the same bytes, and an application can send it at just that time. So no rule that serves both can be right.

| Also dropped | Why |
|---|---|
| Remember it for each consumer | The application keeps its messages across a reconnection. |
| Believe the last message that the ack names | It loses *b* if *b* is aborted and *a* is acked afterwards. |
| Believe the acks of whatever was sent again, but doubt each transaction's message once (`192d85c4`) | With receipts each plain message brings its own ack, and the second lost it. Batches of three could not show that. |
| Send each doubtful message in a delivery of its own | The client gathers their acks into one again. |
| End the refusal when the last consumer has closed | An application can ack an old message's ID through a new consumer. |

**What only the client can mend.** Without `EnableBatchIndexAcknowledgment` the client does not send the ack of *a* at all, so no broker can know of it. Nor can one if the very first such call for a subscription reaches no broker: the client has marked the message as acked before it makes that call.

**Tests.** `pulsar/src/tests/mixed_acks.rs` tries seven fates for each of three messages, in three orders, and 2,000 random histories of eight. The case `transactions/go-mixed-acks` uses the stock client.

# Go's plain ack covered a message whose transaction was aborted

**Mended**, in `topics/src/quirks/mixed_acks.rs`. Found with a stock client and no fault.

**Conditions.** A batch has messages *a* and *b*. A Go consumer acks *a* in a transaction, aborts that, and acks *b* outside any. Then *a* never came again.
The same happened if the transaction was still open, or its ack was refused or lost with the connection.

**Cause.** The client's ack names every message of the delivery that it has ever acked. The broker allowed for that only in a transaction's ack.

**The mend.** Nothing on the wire says which delivery an ack is for, but the acks of one delivery only grow. A subscription remembers what each transaction's ack covered, and a plain ack that covers as much spares those messages.
The application may have meant them, so they are sent again. Once one of them is acked, later deliveries lack it, and their acks are believed. If none ever is, the memory goes after four fruitless deliveries.
The state ledger says that the subscription has such a consumer. After a takeover or a lost connection, the first plain ack of every batch up to 1,000 entries beyond its last ack is doubted.
The price is up to four more deliveries of a message that was acked plainly. At first such an ack had its receipt all the same; now one that comes to nothing is refused.

| Dropped | Why |
|---|---|
| Remember it for each consumer | The application keeps its messages across a reconnection. |
| Believe the last message that the ack names | It loses *b* if *b* is aborted and *a* is acked afterwards. |
| Believe the acks of whatever was sent again, but doubt each transaction's message once (`192d85c4`) | With receipts each plain message brings its own ack, and the second lost it. Batches of three could not show that. |
| Spare a named message for good | Two that were aborted, and are then acked plainly, would come for ever. |
| Send each doubtful message in a delivery of its own | The client gathers their acks into one again. |

**What is left.** Without `EnableBatchIndexAcknowledgment` the client does not send the ack of *a* at all, so no broker can know of it. Nor does one know of a subscription's very first ack in a transaction, if that is lost.
A worker that sits on a delivery from before a takeover while others finish two more of the same batch could still cover a message whose ack was lost. If another acks out of order, one is enough.
Its ack is then the same as that of a later delivery, in which the lost message is acked plainly. We tried believing only the last message of each such ack with a receipt.
That closed it for acks in order, but two tests of gathered acks no longer finished: an ack of a list looks the same, and would need a delivery for each of its messages.
No rule closes it for every order. Let *a* and *b* be left. Two plain acks of one delivery, gathered, name both, and must be believed some time or they come for ever. A plain ack of *b* after a lost one of *a* has the same bytes, and an application can send it at just that time.

**Tests.** `pulsar/src/tests/mixed_acks.rs` tries seven fates for each of three messages, in three orders, and 2,000 random histories of eight. The case `transactions/go-mixed-acks` uses the stock client.

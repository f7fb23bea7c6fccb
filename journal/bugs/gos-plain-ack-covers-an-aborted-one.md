# Go's plain ack covered a message whose transaction was aborted

**Mended**, in `topics/src/quirks/mixed_acks.rs`. Found with a stock client and no fault.

**Conditions.** A batch has messages *a* and *b*. A Go consumer acks *a* in a transaction, aborts that, and acks *b* outside any. Then *a* never came again.
The same happened if the transaction was still open, or its ack was refused or lost with the connection.

**Cause.** The client's ack names every message of the delivery that it has ever acked. The broker allowed for that only in a transaction's ack.

**The mend.** A subscription remembers what transactions' acks have named, and a plain ack of several messages spares those. The application may have meant them, and nothing on the wire says which delivery an ack is for.
So they are sent again, and an ack of no more than that delivery is believed. The state ledger says that the subscription has such a consumer. After a takeover or a lost connection,
every batch up to 1,000 entries beyond its last ack counts as named. The price is one or two more deliveries of a message that was acked plainly, even with a receipt.

| Dropped | Why |
|---|---|
| Remember it for each consumer | The application keeps its messages across a reconnection. |
| Believe the last message that the ack names | It loses *b* if *b* is aborted and *a* is acked afterwards. |
| Spare a named message for good | Two that were aborted, and are then acked plainly, would come for ever. |
| Send each doubtful message in a delivery of its own | The client gathers their acks into one again. |

**What is left.** Without `EnableBatchIndexAcknowledgment` the client does not send the ack of *a* at all, so no broker can know of it. Nor does one know of a subscription's very first ack in a transaction, if that is lost.

**Tests.** `pulsar/src/tests/mixed_acks.rs` tries seven fates for each of three messages, in three orders. The case `transactions/go-mixed-acks` uses the stock client.

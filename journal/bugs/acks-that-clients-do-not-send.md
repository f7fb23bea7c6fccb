# Acks that clients do not send as they were asked

**Open.** These are faults of Java's client 4.2.4 and Go's 0.21.0. The first three were known from their source. An independent test that checked a record of requests found the last two.

| What the application does | What follows | What reaches the broker | Case in `transactions/` |
|---|---|---|---|
| Java, several topics or partitions: a cumulative ack in a transaction | An abort does not bring the messages back. | A plain cumulative ack. The subscription is not even added to the transaction. | `java-acks-cumulatively-over-topics` |
| Go, without acks by index: *a* of a batch in a transaction, *b* plainly | An abort does not bring *a* back. | Only a plain ack of the whole batch. | `go-acks-without-indexes` |
| Go: one delivery of a chunked message in two transactions | Both commit. | Nothing of the second ack. | `go-acks-chunks-twice` |
| Java, with receipts and a group time: an ack while it has no connection | It succeeds, and the message comes again. | Nothing. | `java-grouped-ack-without-a-broker` |
| Go, with `AckWithResponse`: an ack of a chunked message | It succeeds at once, and the message may come again. | Nothing, before it has succeeded. | `go-acks-chunks-without-a-broker` |

**Why no broker can mend them.** In the first two, the bytes are those of an application that has acked plainly, beside a transaction that acks nothing. That one must be believed. In the others the client answers its application without waiting for any broker.

Java's safe settings now have a group time of zero, which `java-safe-ack-without-a-broker` checks. Under 5.0.2 that case fails too: the ack succeeds after 3 ms, while no broker runs.

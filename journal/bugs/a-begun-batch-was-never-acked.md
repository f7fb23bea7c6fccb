# A batch that another consumer had begun was never acked

**This is open.** One attempt was made, and undone.

**How it showed.** In [the promise check](../promise-check.md#the-check-at-ab76675), a Java consumer acked the first message of a batch by its index, and left. A Python consumer got the other twelve at each attach, and never
acked the batch. After a move its key belonged to a third consumer, which got none of that key's later messages until the Python consumer closed.

**Cause.** The clients for C++ and Go leave out the messages that a delivery marks as acked, but still wait for their application to ack every message of the batch. Unless they ack by index, which they do not by default,
they send nothing before that. Java's client takes the marks into account.

**The attempt.** A Shared or Key_Shared consumer of those clients was watched when it was sent such a batch. If it acked a later message, said nothing of the batch for 90 s, and had never acked a part of any, the batch was taken
back and sent whole, without marks. Python's client then acked it. But its application got the messages that the other consumer had acked, although those acks had had receipts, and its own once more. So did a consumer that does
ack by index, and was only slow. That traded a stall, which ends when the consumer closes, for a message that is dealt with twice, and so it was undone.

**Why nothing else will do.** Such a client acks a batch only if its application has been handed every message of one delivery. So either the acked messages come again, or the batch is never acked while only such consumers are attached.

- To ack the batch on the client's behalf would lose it if the application were still at work.
- To let the key pass on would break its order in the same case. A consumer that is still at work, and would ack by index, sends the same bytes as one that is done: none.
- To cut the acked messages out of the batch would change the others' IDs, and cannot be done if it is encrypted.

An Exclusive or Failover subscription has no key to stall, and a cumulative ack passes the batch. With individual acks the rest of it comes again at each reconnection, on every kind of subscription.

**Tests.** `pulsar/src/tests/begun_batches.rs`, in which one test is expected to fail, and the case `clients/python-inherits-a-begun-batch`.

# A batch that another consumer had begun was never acked

**How it showed.** In [the promise check](../promise-check.md#the-check-at-ab76675), a Java consumer acked the first message of a batch by its index, and left. A Python consumer got the other twelve at each attach, and never
acked the batch. After a move its key belonged to a third consumer, which got none of that key's later messages until the Python consumer closed.

**Cause.** The clients for C++ and Go leave out the messages that a delivery marks as acked, but still wait for their application to ack every message of the batch. Unless they ack by index, which they do not by default,
they send nothing before that. Java's client takes the marks into account.

**Fix.** `subscription/begun_batches.rs`. A Shared or Key_Shared consumer of those clients is watched when it is sent such a batch. If it acks a message that it was sent later, its application has taken the batch. If it then
says nothing of it for 90 s, and has never acked a part of any batch, the batch is taken back. That consumer gets batches without marks from then on, so it can ack them.

**Rejected.** To send these clients every batch whole would repeat acked messages to all those that do ack by index, and their subscribe does not say which they are. A shorter wait would do so to one that has nacked the
rest of the batch, since its client keeps a nack to itself for a minute. To cut the acked messages out of the batch would change the others' IDs, and cannot be done if it is encrypted.

**Cost.** The key still waits for 90 to 95 s. The consumer then gets the whole batch, with the messages that it has had and those that the other had acked. So does one that acks by index, if it has never shown that, and
spends over 90 s on the batch while it acks later messages.

**Why that repeat is the lesser fault.** It breaks the promise that an acked message does not come again. But such a client acks a batch only if its application has been handed every message of one delivery, so either the
acked messages come again, or the batch is never acked while only such consumers are attached. To ack it on the client's behalf would lose it if the application were still at work. And the old bug repeated messages too: the rest of the batch,
which the application had acked, came again at every reconnection and ack timeout, without end. It also stalled a key, and kept the retention from passing the batch. Now there is one repeat, and then it is over.

**What is left.** A consumer that acks no later message sends the same bytes as one that is still at work on the batch, and would ack it by index. To take the batch from that one would break its key's order. An Exclusive or
Failover subscription cannot send one entry again without all that follow. It has no key to stall, and a cumulative ack passes the batch, but with individual acks the rest of it comes again at each reconnection.

**Tests.** `pulsar/src/tests/begun_batches.rs`, in which two tests are expected to fail, and the case `clients/python-inherits-a-begun-batch`.

# Two waits inside Java's client, which no broker can end

Both first showed with older releases, when ordinary applications were run through faults. Release 4.2.4 has both, but meets them more rarely.

## The ack of a list never returned

**Cause.** With ack receipts, the ack of a list waits for the receipt of the next group of acks. If the list completes no batch and the consumer does not ack by index, there is nothing to send. Only a later
ack ends the wait, and an application that acks on the thread that receives makes none. It needs no fault. Release 4.2.4 acks by index by default, and 3.3 does not.

**Why no broker can mend it.** The client sends no request, so there is none to answer.

**Test.** `topics/java-acks-part-of-a-batch` is expected to fail.

## The creation of a table view never returned

**Cause.** The view asks whether there are more messages, and has no handler for the failure of that question. Release 3.0 asks whenever it has caught up with the last answer.

**Why no broker can mend it.** The client fails every request of a connection that breaks, by itself.

**Test.** `topics/java-table-view-on-a-broken-connection` is expected to fail.

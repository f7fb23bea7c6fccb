# Java could not ack a table's chunked row in a transaction

**Found by** the promise check, whose clerk on a compacted topic never settled one claim.

**Symptom.** A Java consumer that reads compacted gets a chunked row, and acks it in a transaction. It is told that the message has been acknowledged already, which is untrue.
After the abort the row comes again, and is refused again: in that run a hundred times, and also after a restart of all brokers. It needs no fault.

**Cause,** by reading. Java's ack names every chunk. `hold_of` passes over an early chunk only if the topic's sizes still say that this entry has no message. Those of a compacted
range can have been summed, and the subscription has passed the early chunks on its way to the row. So they look like messages that were acked before.

**Fix.** The table's reader remembers which IDs it has sent as early chunks, and `hold_of` passes over those.

**Test.** `transactions/java-acks-a-tables-chunks`.

# Delayed messages blocked a subscription even after its backlog was cleared

**Symptom.** A subscription reads no further while a million of its entries wait for their time. Clearing its backlog did not
free it, and its statistics went on counting them, until they fell due or every consumer left.

**Found by** reading, and then a script.

**Cause.** Delays are sorted by time, and an acked one was dropped only when it came due.

**Fix.** A skip, an expiry or a backlog limit drops the delays that it passes.

**Test.** `clearing_a_backlog_makes_room_that_its_delayed_messages_took`.

# After an upgrade, the retention took the first chunks of an unacked message

**Symptom.** An older build had stored a chunked message across two ledgers. A consumer was sent it, and left without an ack. The retention
deleted the first ledger, and the message never came again.

**Cause.** A subscription acks early chunks as it passes them, and relies on the topic's record of the messages that cross ledgers
([the rule](chunks-delivered-one-by-one.md)). Older builds did not write that record.

**Fix.** A topic saves the offset from which its record is complete. When a subscription passes a chunk before that offset, the chunk's ledger
is kept until every subscription has acked all the older entries. That is saved in the same commit as the ack. The same holds after part of the
state ledger has been given up.

**Cost.** The state ledger has a new record, `TrackedFrom`. Once, a topic with old chunks keeps its backlog until all of it is acked.

**Test.** `the_retention_keeps_the_first_chunks_that_an_older_build_stored`.

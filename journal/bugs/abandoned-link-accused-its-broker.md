# An abandoned link accused its own broker

**Symptom.** Some seconds after a partition between brokers and storage nodes had healed, shards of healthy brokers were taken over.

**Cause.** A broker gives up a silent link and opens another. The kernel went on trying to deliver what the old socket held, and its close. When those
arrived, the node took the old connection for the owner's, and its close for the owner's death.

**Fix.** A link that is given up is reset, so the kernel drops what it had not sent. Everything unanswered is sent again on the next link anyway.

**Cost.** None.

**Test.** `what_an_aborted_connection_had_not_sent_is_never_delivered` in `transport/tests/loopback.rs`, and the case `hangs/healed-partition`.

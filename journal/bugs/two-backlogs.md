# The backlog that was shown was not the one that was enforced

**This is mended.** A limit that evicts dropped a lone delayed message while the statistics showed 3% of that limit. Expiry left no trace, and a rewind that expiry undid at once reported success.

**Cause.** One quantity had two definitions, and four places acked on a subscription's behalf without counting.

**Fix.** [One figure](../one-backlog.md), and one function that drops, `drop_unacked`, which counts by reason.

**Tests.** `pulsar/src/tests/backlogs.rs`, and the cases of the family `backlog`.

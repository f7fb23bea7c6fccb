# An abort and its nack could repeat for ever

**Found** by an independent test of billing, with Java's stock client and the manual's example.

**How it showed.** After one failure, a worker that gathers scans for a second committed nothing more. Under load with a dead letter policy, 13 to 39% of 20,000 sound scans became dead letters, and some of those were billed too.

**Cause.** The abort sent the message again, and so did the nack. The next transaction had both copies, conflicted with itself, and made two more. Each abort also sent the rest of its batch, which the worker still had, and counted against all of it.

**Fix.** `subscription/retries.rs`. A shared batch is sent again once all that is left of it has been aborted. A nack that follows an abort waits for the abort's copy to be dealt with. Either wait ends when nothing has happened for 0.4 to 0.8 s, and that time doubles whenever a conflict shows that it was too short. The same load now makes no dead letter.

Ignoring the first nack was not built: a worker that does not nack after aborts would have lost a real one until it reconnected.

**Cost.** Those waits. A Go worker's batch is still sent at once, since it can commit nothing more of that delivery.

**Tests.** `pulsar/src/tests/retries.rs`.

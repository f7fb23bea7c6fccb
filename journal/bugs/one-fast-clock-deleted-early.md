# One broker's fast clock deleted messages early

**Found by** reading. A broker whose clock jumped a day ahead dropped messages that had an hour to live. It had counted as an exception.

**Cause.** Each broker went by its machine's clock alone.

**Fix.** A broker asks up to eight other nodes for their time, every 10 s and after each jump of its own (`broker/src/clock_check.rs`). If most clocks agree within a second, and its own does not, it goes by theirs and logs an error (`control/src/clocks.rs`).
A jump already ended the lease on the limits. That is now renewed only after the comparison, so nothing is dropped in between.

To hold the clock still until the others have answered was rejected: after a pause of the whole machine, new messages would be dated before it.

**What is left.** Without a majority, nothing tells which clock is right, and the broker keeps what it had. Between a jump and its comparison, usually a tenth of a second, delays and the dates of new messages go by the wrong clock.

**Test.** The case `expiry/one-clock-is-fast`, and `only_a_majority_that_agrees_overrules_a_clock`.

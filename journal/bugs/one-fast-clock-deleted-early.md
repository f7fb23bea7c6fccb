# One broker's fast clock deleted messages early

**Found by** reading. A broker whose clock jumped a day ahead dropped messages that had an hour to live. It had counted as an exception.

**Cause.** Each broker went by its machine's clock alone.

**Fix.** A broker asks the other nodes for their time, every 10 s and after each jump of its own (`broker/src/clock_check.rs`). A jump already ended the lease on the limits. That is now renewed only once some node has answered, and most clocks are not over 10 s behind (`control/src/clocks.rs`).

**Tried, and taken back.** At first the broker went by the others' time. An independent test showed three new losses. A right clock followed two fast nodes while the rest were silent. And messages that were dated just before a correction, or just before its end, expired at once.

**Cost.** Until its clock is mended, such a broker deletes nothing, its subscriptions wait at what it takes for expired, and a producer that repeats an ID reconnects.

**What is left.** Delays need no lease, and go by the wrong clock. A slow clock dates messages too early, so they expire early once it is mended (`expiry/slow-clock-is-mended`). If [most nodes](a-fast-machine-trusted-itself.md) are as fast, nothing tells.

**Test.** The case `expiry/one-clock-is-fast`, and `a_clock_is_trusted_unless_half_of_all_are_behind_it`.

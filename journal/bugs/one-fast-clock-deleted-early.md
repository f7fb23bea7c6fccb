# One broker's fast clock deleted messages early

**Found by** reading. A broker whose clock jumped a day ahead dropped messages that had an hour to live. It had counted as an exception.

**Cause.** Each broker went by its machine's clock alone.

**Fix.** A broker asks the other nodes for their time, every 10 s and after each jump of its own (`broker/src/clock_check.rs`). A jump already ended the lease on the limits. That is now renewed only once some node has answered, and most clocks are not over 10 s behind (`control/src/clocks.rs`).

**Tried, and taken back.** At first the broker went by the others' time. An independent test showed three new losses. A right clock followed two fast nodes while the rest were silent. And messages that were dated just before a correction, or just before its end, expired at once.

**What that left.** Until its clock was mended, such a broker deleted nothing. Delays need no lease, and went by the wrong clock. A slow clock dated messages too early, so they expired early once it was mended.

**Second fix.** A broker now reads no wall clock, and goes by [the time that most machines agree on](../agreed-time.md). Unlike the first attempt, it follows no minority, and dates nothing before it has that time.

**Tests.** The cases `expiry/one-clock-is-fast`, `expiry/slow-clock-is-mended`, `expiry/broker-starts-with-a-slow-clock` and `expiry/fast-clock-brings-no-delayed-message-forward`, and `no_minority_of_clocks_moves_a_brokers_time`.

# A fast clock forgot a commit

**Found by** an independent test of the core.

**How it showed.** A broker's clock was seven hours fast for three seconds. The repeat of a commit that was 15 s old then got "no such transaction".

**Cause.** A coordinator forgot a block of endings by the wall clock alone.

**Fix.** An owner also keeps each retired block for an hour by its own clock, which is a sixth of `transaction_memory_seconds`. The check that limits have was of no use, since a cluster without limits keeps no lease.

**Cost.** After a takeover, old endings stay for up to an hour longer. Their bound of 4 MiB is as before.

**Limit.** Since a broker goes by [the agreed time](../agreed-time.md), this guards only where most clocks are wrong, as the single one of `standalone` can be. If they stay hours fast for over an hour, endings are forgotten early.

**Test.** `a_clock_that_is_fast_for_some_minutes_forgets_no_ending`.

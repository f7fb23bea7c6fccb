# The simulator could not see an early drop by a backlog limit

**Found by** a review of the checks.

**Cause.** It took a subscription's backlog to be all later bytes, acked or not. And one subscription's skip excused every other's.

**Fix.** A skip is allowed only if that subscription's unacked bytes of later generations can have reached the limit at some one moment (`sim/src/check/backlog.rs`). An entry counts until its ack has had a receipt.
It also checks that [each drop is counted](a-sum-blurred-an-expiry.md), though not in feeds.

**Test.** [Four seeds](a-limit-dropped-on-estimates.md) failed by the new measure. A planted broker that counts acked bytes at first escaped 7,000 seeds, since the simulated consumers seldom left one old message among many acked ones.
Under such a limit one more subscription now does, and `limit-counts-acked` is caught within 2,000 seeds. `a_delayed_message_outlives_any_number_of_acked_ones` guards that too.

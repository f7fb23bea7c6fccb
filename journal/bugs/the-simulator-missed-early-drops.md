# The simulator could not see an early drop by a backlog limit

**Found by** a review of the checks.

**Cause.** It took a subscription's backlog to be all later bytes, acked or not. And one subscription's skip excused every other's.

**Fix.** A skip is allowed only if that subscription's unacked bytes of later generations can have reached the limit at some one moment (`sim/src/check/backlog.rs`). An entry counts until its ack has had a receipt.
It still does not check that the broker has counted each drop.

**Test.** [Two seeds](open-seeds.md) fail by the new measure. A broker that counts acked bytes was planted, and escaped 7,000 seeds: the simulated consumers seldom leave one old message among many acked ones.
So `a_delayed_message_outlives_any_number_of_acked_ones` still guards that alone.

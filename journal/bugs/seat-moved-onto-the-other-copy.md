# Repair moved a seat onto the only other copy

**Symptom.** A recovered entry was on none of its holders, although only one disk had gone bad. Its shard stopped.

**Found by** the simulator, in 1 of 200,000 seeds, once its drains were made to run to the end.

**Cause.** A recovery had put the entry on one seat and on a substitute, which the record named as an extra holder. The
other seat's node stayed down. Then the first seat's node was drained, and the planner chose the extra holder as its target.
The target did have everything, so the old holder was released: two copies had become one. That one disk was then emptied.

**Fix.** A seat goes to an extra holder only if other seats have vouched for enough
copies. The simulator now counts the copies after every move, so it needs no bad disk to see this: without the fix, 8 of 12,000 seeds
fail under `--faults rival-recoveries,power-off-storage,power-off-storage,drain-storage,drain-storage,kill-broker`.

**The first fix made an exception** for a seat whose holder was lost already, since that copy was gone anyway. One seed in some 500,000 showed the cost. After
the move no record named the emptied node, so it reported that it had caught up, while the entry had one copy. That disk was emptied next. Now such a move
waits too, unless no other seat is left to vouch.

**Tests.** `a_seat_does_not_move_onto_the_only_other_copy` and the next in `crates/core/ledger/tests/reconcile.rs`.

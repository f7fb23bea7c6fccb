# A node called itself caught up, and a late rewrite then gave its lost disk a seat

**Symptom.** A node finished a repair, asked etcd for the seat, and lost its disk. It came back empty and said that it had caught up,
although the request had meanwhile arrived and the generation counted on the lost disk. An operator would have taken the next node down with a copy missing.

**Found by** the simulator: seed 51000383 at `c2a6fd2`.

**Cause.** Catching up waited for seats on an earlier disk, but not for repairs whose target is an earlier disk. Such a repair becomes
a seat whenever the earlier run's rewrite arrives, and a generation that has once been found reconciled is not looked at again.

**Fix.** The node waits for those repairs too. Either the planner calls the repair off, which changes the record's revision so that the late rewrite
fails, or the rewrite comes first and the node waits for the seat to be repaired. Withdrawing the word afterwards would not do, since
an operator may have acted on it.

**Cost.** Such a node catches up one rewrite later. While none of that generation's holders runs there is no planner, so it waits for one. No format changes.

**Test.** `a_node_has_not_caught_up_while_its_earlier_disk_may_still_take_a_seat` in `crates/core/storage-engine/tests/reconciler.rs`.

**Still open.** [A displaced process can take a seat later](a-displaced-process-took-a-seat.md), and [no planner may be left](no-holder-was-left-to-plan.md).

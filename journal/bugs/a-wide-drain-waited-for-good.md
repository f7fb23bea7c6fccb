# With over five seats, a drain could wait for good

**Found by** the simulator, with uneven racks.

**Cause.** Repair never leaves a write set in one rack, and moves at most one other seat to make way. Some seats of wide generations cannot move under those rules.

**Fix.** `storage drain` asks the planner about each closed generation before it begins, and again whenever it has stalled. It refuses, and says to add a node.
In 60,000 draws of six to nine seats over uneven racks, 164 drains stopped, and the check foresaw exactly those.

**Tests.** `a_drain_is_foreseen_to_stop_exactly_if_repair_finds_no_move`. `racks/wide-drain` runs the check on a drain that can end. No case forces the refusal itself.

# After a rebuild, a substitute could hide a second bad disk

**Found by** reading. It was not shown on real processes: it needs a repair under way in a generation that no newer contents list, a lost node and a damaged one.

**The cause.** A rebuild gives a lost node's seat to any node that has a part of it. The recovery then counts one bad disk where there are two, and takes a missing entry for one that was never confirmed.

**The fix.** The rebuild names that doubt, and stops, if it has changed the seats while one node is gone and a holder is damaged. A substitute that lacks some of a gone node's seat is also marked in the record (`Incarnation::SUBSTITUTE`), and a recovery counts it as a bad disk. So if another goes bad before the takeover, the shard stops and names the loss.

**The tests** are `a_substitute_does_not_hide_that_one_seat_is_gone_and_another_damaged` and `a_substitute_does_not_hide_a_disk_that_goes_bad_after_the_rebuild`.

# After a rebuild, a substitute could hide a second bad disk

**Found by** reading. It was not shown on real processes: it needs a repair under way in a generation that no newer contents list, a lost node and a damaged one.

**The cause.** A rebuild gives a lost node's seat to any node that has a part of it. The recovery then counts one bad disk where there are two, and takes a missing entry for one that was never confirmed.

**The fix.** The rebuild names that doubt, and stops, if it has changed the seats while one node is gone and a holder is damaged. A disk that goes bad after the rebuild and before the takeover is still missed.

**The test** is `a_substitute_does_not_hide_that_one_seat_is_gone_and_another_damaged`.

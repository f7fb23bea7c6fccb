# After drains, merges failed, and without etcd nothing old could be read

**Found by** an independent test of racks, which replaced three storage nodes under a running broker.

**How it showed.** No merge ended in 60 rolls. The broker advised `cluster accept-loss` although nothing was lost. With etcd stopped, a reader got nothing.

**Cause.** An owner read its closed generations again only when a read had run out of holders, and reported the entry as lost before that answer came.

**Fix.** It also reads them while they name a node that is leaving or long absent, ever less often (`owner/moved_seats.rs`). Only records that were read after an entry was missed show that nobody has it.
**Cost:** some reads of etcd during a drain, up to a few kilobytes a second for each shard at first.

**Tests.** `an_owner_learns_where_a_drained_seat_has_gone_although_no_read_fails` and `failure_22_a_listed_entry_that_nobody_has_is_an_error_and_not_a_gap`.

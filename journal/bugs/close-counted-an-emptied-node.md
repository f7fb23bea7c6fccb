# A record came to count on a disk that was already gone

**Symptom.** A shard needed `accept-loss` although each bad disk had waited for the one before it to catch up. A recovery had found an entry on one
seat, and copied it to a substitute. Its closing swap was slow. Meanwhile the substitute was emptied and caught up, and then the seat was emptied. The
swap applied, and listed an entry that nobody had.

The same race had a commoner form, which the promises excused: an owner that had not heard of a disk's loss gave it a seat. One more bad disk and the
owner's death then stopped the shard.

**Found by** the simulator: the first form in 1 of 300,000 seeds, and the second in about 1 of 6,000.

**Cause.** A node that restarts has caught up once it has reconciled every record that names it. A swap that was still on its way could add another
record after that.

**Fix.** A swap is also conditional on the records of the nodes that it names (`Swap::can_count_on`). A node registers before it looks for its records, so
either it finds the swap's, or the swap fails. A new seat needs only the same disk. A substitute must not have restarted, since an old disk looks like the
right one. A broker whose swap fails this way has lost the shard, and takes it again.

The broker sends the records that it expects, so the usual swap is still one transaction. Reading them first would be simpler, but would add a round trip to every
takeover and roll. Keeping a restarted node from catching up while any shard is in recovery was rejected by reasoning: one stuck shard would hold up every node.

**Tests.** `no_close_counts_a_copy_on_a_node_that_has_restarted_since_it_took_it` and `no_generation_opens_with_a_seat_on_a_disk_that_is_gone` in
`crates/core/ledger/tests/owner/recovery.rs`. The simulator's operator no longer accepts any loss within the promises.

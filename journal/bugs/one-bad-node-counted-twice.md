# After a rebuild, one bad node counted as two

**Found by** the simulator, in seed 55844700034070 at `cab204dd`. A shard stopped and asked for `accept-loss`, although only one node's disk had gone bad.

**The cause.** A recovery had copied entries to the bad node's next disk and to a further node, and then etcd was lost. The rebuild gave the bad node's seat to the further node, and [marked it as a substitute](a-substitute-hid-a-second-bad-disk.md). It gave an empty seat to the bad node's next disk, which was damaged too. The recovery counted both as bad.

**The fix.** If a gone node has another seat of the same entries, that seat bears the mark. In a striped generation the seats have different entries, so the mark stays with the substitute.

**The test** is `each_gone_node_counts_as_one_bad_disk_wherever_its_next_disk_sits`.

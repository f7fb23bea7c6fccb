# A long history's contents used up the reserve

**Found by** an independent test of the core, on small disks.

**How it showed.** 15,000 topics lived through 160 rolls, and then the disks filled, with a reserve of 4 MiB. Two or three nodes refused every append, no topic could be read, and a deletion got 503. By arithmetic, the default reserve is reached by 50,000 busy topics after a month of hourly rolls.

**Cause.** A node that fills makes its shards roll, and each roll first writes the records of all the shard's closed generations. The old copy goes only afterwards. Those contents, 6.7 MB here, were in nobody's budget.

**Fix.** A node notes the size of each shard's contents as they arrive. It counts as full while it still has room for eight copies of them beyond its reserve, up to a quarter of its disk (`storage-engine/src/space.rs`). The levels at which it refuses appends have not moved. Having rolls take turns was rejected: takeovers write contents too, and must not wait.

**A bug of that fix.** An independent test found that a restart forgot the sizes, and waiting producers took the room before the shards had rolled. Three restarts stopped a full cluster. A node that may be full now reads each shard's newest contents as it starts, and new contents count at once.

**Cost.** A node is full that much sooner, and a nearly full one starts with one more read for each shard. Each append takes one more comparison for each entry.

**Limit.** A cluster that an earlier build has already filled has only its old reserve, until room is made once.

**Test.** `a_full_node_has_room_for_its_shards_to_roll_although_their_contents_outweigh_its_reserve`.

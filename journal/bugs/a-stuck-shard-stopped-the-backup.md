# One stuck shard stopped every restore point

**Found by** reading the design of the backup.

**Cause.** Only a shard that served was cut, and a point needs every shard.

**Fix.** A shard is cut once its log is open, even if it cannot load its state.

## What is left

A shard whose takeover waits for storage nodes still holds up every point. Its older cut cannot stand in: it confirmed more before it stopped, and other shards have commits and acks that rest on those entries, which only the absent nodes can give. Such a point would tear transactions and lose results in silence. So the newest whole point stays, and `BackupBehind` reports its true age. A second kind of point, which says that it is torn, has not been built.

**Test.** The case `backup/shard-without-its-state-stops-no-backup`. `backup/unrecovered-shard-stops-no-backup` is expected to fail.

# A rebuild of etcd dropped the shards that had just been restored

**Found by** a tester, minutes after restores were added.

**Cause.** A restored shard's records are only in etcd until a broker opens it. If etcd was lost before that, no storage node knew of the shard, so the rebuild left it out without a doubt. Its topics were served empty, and their objects then expired. `cluster verify` had said that a rebuild was possible. We had seen the gap, and thought it too short to matter.

**Fix.** A restore lists its shards in a record that storage nodes copy. A rebuild refuses while one of them has no contents, and says to restore again. `cluster verify` counts them too.

**Since replaced.** [The nodes now keep those records](a-rebuild-lacked-unopened-shards.md), and a rebuild refuses only if their copies lack them.

# A restored site is taken for a copy of itself

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A cluster of over 16 shards is restored from a point that encloses quiet shards, and is started again within seconds. The brokers log that a copy has used their bucket, and a restore warns that its point may be the copy's. No copy exists.

**Cause.** `has_other_history` in `backup/src/signature.rs` takes a generation in this cluster's folder for one that this cluster has opened. But a restore puts the original's enclosed generations there too.

**Proposed fix.** Judge by the generation's number. What lies below the restore's first free number is inherited.

**Test.** The case `backup/restored-site-is-taken-for-a-copy`, which is expected to fail.

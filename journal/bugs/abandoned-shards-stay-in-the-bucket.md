# The history that a restore abandons stays in the bucket

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A cluster is restored with `--promote` to a point before some shards' first use. With `bucket_keep_seconds = 8`, all four packs of the abandoned history are left after 70 s. No record names them.

**Cause.** Only a shard's owner sweeps its folders (`expiry::sweep` in `pack/src/expiry.rs`), and an unused shard has no owner.

**Proposed fix.** Every folder of a predecessor needs a sweeper. The restore could list them, and give each such shard an empty record.

**Test.** The case `backup/abandoned-shards-stay-in-the-bucket`, which is expected to fail.

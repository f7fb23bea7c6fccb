# A rebuild soon after a restore from a bucket had to give something up

**Found by** reading, and shown by an independent test of the bucket.

**What happened.** Some shards had confirmed new messages, and others had not been opened. The rebuild refused, and when forced it left 11 of 20 topics whole.

**The cause.** Only etcd had the records of a restored shard until its first generation.

**The fix.** The nodes keep those records in their copies of the catalogue, until a snapshot finds that the shard has closed a generation of its own. Holding clients until every shard is open was rejected, since one stuck shard would stop all. So was reading the restore point, which needs the bucket and its keys.

**The test** is `backup/rebuild-keeps-unopened-shards`.

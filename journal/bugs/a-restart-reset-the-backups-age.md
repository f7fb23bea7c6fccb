# A restart reset the backup's age

**Found by** an independent test of the bucket. With the store down, the newest point was 46 s old, and the brokers reported 4.

**Cause.** A broker counted from its own start, until a keeper could list the bucket.

**Fix.** The keeper notes each point's time in etcd, and a broker starts from that. A rebuild of etcd forgets it.

**Test.** The case `backup/age-outlives-a-restart`.

# A broker without the bucket could trim what a restore point needed

**Found by** reading. A restore point names entries that are still on the disks, and their owner keeps them until they are uploaded. While the setting `bucket` was being given to one broker after another, the shard could move to a broker without it. That one trimmed as if there were no backup, and the point then had a hole.

**Fix.** A trim says whether its sender has a bucket. If it has none and etcd has the cluster's bucket on record, the store leaves a generation that awaits its upload as it is. No point is made before that record exists, and the trim is guarded by its absence.

**Cost.** Such a broker frees no space in those generations until it gets the setting or the shard moves on.

**Test.** `a_broker_without_the_clusters_bucket_trims_nothing_that_awaits_its_upload`.

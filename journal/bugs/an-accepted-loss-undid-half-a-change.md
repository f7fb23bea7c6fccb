# An accepted loss undid the shards' half of a change

**Symptom.** etcd was restored, and the shards' later history given up. A feed that had been made since the backup was listed, but took no message in until a consumer attached. A partition that had been added lacked the topic's subscription, which then got 10 of 20 new messages.

**Found by** an independent test of the operator's tools, at `c85e633d`. `451d1bec` has both too.

**Cause.** The catalogue comes back whole, and the shards do not. Nothing repeated the step that such a change takes at the owners.

**Fix, for feeds.** When a shard's numbering has skipped since its state was last written, its owner makes the partition of every listed feed before it serves. The same follows a rebuild or a restore, where the partitions are there already.
To do it at every takeover would bring back those of a feed that is being deleted. That can still happen if such a deletion spans the skip; the stray partition then has no subscription, and holds nothing back.

**What is left.** The subscriptions of added partitions. They are known only to other shards, and a broker has no credentials with which to ask those. No fix has been tried.
`accept-loss` could record a growth for each topic that has grown, and repeat it through the admin API.

**Tests.** `metadata/feed-outlives-an-accepted-loss`, and `metadata/growth-outlives-an-accepted-loss`, which is expected to fail.

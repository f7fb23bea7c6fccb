# Deduplication began between a claim and its fences

**Found by** reading the fix for [an owner that had not heard of the policy](resends-behind-dropped-repeats.md#when-the-policy-changes).

**How it showed.** A request that turns Pulsar's deduplication on waits until every shard's owner has heard. If it first looked just after a successor had claimed a shard, it asked only the successor, and succeeded.
The old owner, which was cut off from etcd, went on storing repeats until it was fenced. That takes milliseconds, unless the successor cannot reach the seats.

**Cause.** A claim overwrote the only trace of who had opened the shard's open generation.

**Fix.** A claim now notes that run in the shard's record as its `predecessor`. Later claims keep it, and the swap that opens the next generation clears it. The request waits for it as for an owner.
The field is of level 2, so a takeover that began before the cluster was finalized still has the gap.

**Cost.** While a shard's takeover is stuck, the request fails although the policy is set, even if the old owner is dead. Nothing in etcd tells a dead broker from one that is cut off.

**Tests.** `a_shards_record_names_the_old_owner_until_a_takeover_is_complete` and `a_rule_does_not_begin_between_a_claim_and_its_fences`.

# An accepted loss brought a replaced feed back

**Symptom.** A feed was deleted, and another made over the same topics. That part of the shards' history was then given up. The new feed took nothing in, and refused its consumers.

**Found by** an independent test of the fixes, at `1d270833`.

**Cause.** The shards had the old feed's partitions again, and a topic can have only one feed. The takeover made what was listed, and removed nothing.

**Fix.** It first deletes the partition of any feed that overlaps a listed one.

It does not if `cluster skip-absent`, or anything else that makes the whole cluster's numbering skip, has come since the shard's state was written. The catalogue may then be the older of the two, and the deletion would lose the newer feed's backlog. The refusal names both feeds, and the operator chooses. The state ledger notes that, or a later accepted loss would delete it after all, as an independent reading found.

**Tests.** `a_feed_that_may_be_newer_than_the_catalogue_outlives_a_later_accepted_loss`, and the case `metadata/replaced-feed-stays-away-after-an-accepted-loss`.

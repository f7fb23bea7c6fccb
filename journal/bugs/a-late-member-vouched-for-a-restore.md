# A late member vouched for a restore

**Symptom.** One of three etcd members lagged and kept running, and the other two were restored. No roll call was held. Three acknowledged
messages were missing, and one's ID was given to another.

**Found by** a review of [the roll call](../roll-call.md), on real processes, by pausing the first restored member's supervisor just after it had started etcd.

**Cause.** That etcd gave the lagging member a quorum. The third member then found a store that took writes, and counted its own start as warm because
*one* other had kept running. Those two vouched for the new term, so the paused supervisor thought that another had begun the roll call.

**Fix.** A start is warm only if a majority of the members have kept running, whether or not the store takes writes (`68ce04a`).

**Test.** `a_member_that_joins_during_a_cold_start_does_not_vouch_for_it`. The simulator has one supervisor, and could not have found it.

# A new partition took its namespace's deduplication, from which its topic was exempt

**How it showed.** By reading, and then in a test of the policies. A topic had Pulsar's deduplication turned off in a namespace that had it on. After a growth, an owner whose watch was behind
applied the rule to a new partition, and would have dropped new messages with lower IDs.

**Cause.** A name that is not among the known partitions may be a plain topic from an earlier version, so it did not take its namesake's switch.

**Fix.** As with retention, such a topic drops only what it would drop as either. So a namesake's "off" counts for it, and a namesake's "on" still does not.

**Cost.** A plain topic with such a name stores repeats if its namesake does. Where only the topic has the policy, it reaches a new partition once the owner has heard of the growth, as it does when it is turned on.

**Test.** `what_may_be_a_new_partition_is_deduplicated_only_if_neither_its_topic_nor_its_namespace_objects`.

## Open: a new partition stores repeats until its owner has heard of the growth

This needs deduplication that only the topic has turned on, an owner whose watch is behind, and an application that repeats an ID on the new partition just then. A client's own resends are not affected.
`known_issue_a_new_partition_has_its_topics_deduplication_before_its_owner_hears_of_the_growth` shows it.

**An attempt that failed.** The topic's "on" was applied to every such name whose namesake is known to be partitioned. The test above then passed, and the older one failed: a plain topic from an earlier version
looks just the same to its owner, and would drop new messages by a policy that is not its own. That trades a repeat for a loss.

**Rejected, by reasoning.** To hold the repeat until the watch has caught up would hold that plain topic's for ever. The catalogue's admission could bring the count, but a partition that its shard knows already, as it does once
the growth has given it a subscription, is not admitted again.

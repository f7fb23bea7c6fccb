# A new partition took its namespace's deduplication, from which its topic was exempt

**How it showed.** By reading, and then in a test of the policies. A topic had Pulsar's deduplication turned off in a namespace that had it on. After a growth, an owner whose watch was behind
applied the rule to a new partition, and would have dropped new messages with lower IDs.

**Cause.** A name that is not among the known partitions may be a plain topic from an earlier version, so it did not take its namesake's switch.

**Fix.** As with retention, such a topic drops only what it would drop as either. So a namesake's "off" counts for it, and a namesake's "on" still does not.

**Cost.** A plain topic with such a name stores repeats if its namesake does.

**Test.** `what_may_be_a_new_partition_is_deduplicated_only_if_neither_its_topic_nor_its_namespace_objects`.

Where only the topic has the policy, [a new partition's producers wait until the owner has heard of the growth](a-new-partition-stored-a-repeat.md).

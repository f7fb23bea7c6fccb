# After a restore, a plain topic was made anew with partitions

**Found by** an independent test of the operator's tools.

**What happened.** A producer returned to a topic that the backup lacked, in a namespace whose new topics are partitioned. Its consumer got only the new messages, and after a rebuild only the old.

**The cause.** Only partitioned topics were given back at once.

**The fix.** [The catalogue has one history](../one-catalogue.md).

**The test** is `metadata/plain-topic-outlives-a-restore`.

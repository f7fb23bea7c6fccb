# A new partition stored a repeat

**How it showed.** By reading, and then in a test of a whole lane. A partitioned topic had Pulsar's deduplication as its own policy, and grew. A producer attached to the new partition
before its owner had heard of the growth, and its repeat of a sequence ID was stored.

**Cause.** [A plain topic can be named like a partition](partitions-came-back-as-plain-topics.md), and must not lose messages to its namesake's policy. So a lane gives that policy only to the partitions that it knows of.
But a new topic is admitted by the metadata store itself, which may be ahead of the lane's watch.

**Fix.** Where the rule depends on it, a producer's attach asks the catalogue, whose admission now says whether the topic is a partition. If it is, the attach waits until the lane has heard so.

**An attempt that failed.** The topic's "on" was applied to every such name whose namesake is known to be partitioned. A plain topic from an earlier version then dropped new messages by a policy that is not its own.

**Cost.** Such an attach waits for the watch and the next tick. A producer of a plain topic with such a name needs etcd to attach, if its namesake is partitioned and has that policy and its namespace does not.

**Test.** `a_new_partition_stores_no_repeat_before_its_owner_has_heard_of_the_growth`.

# A closed Java consumer stayed active on a new partition

**How it showed.** Once, in the promise check's scenario `tls`. Two Java consumers were attached to a Failover subscription of five partitions, and neither got anything of the last partition for the two minutes
until the run ended. Nothing was lost. An earlier consumer had been closed while the topic grew and a broker was paused.

**Cause.** This is inferred, since the wire cannot be read under TLS. Java's consumer of a partitioned topic counts the partitions now and then, and subscribes to the new ones when the answer comes, without
looking whether it has been closed meanwhile. Nothing ever closes those subscriptions or reads from them. Failover picks its active consumer by the partition's number and the consumers' names. Who read
which of the five partitions was just what that rule gives if the closed consumer was still attached to the three new ones.

**Fix.** A Failover consumer that has granted no permit 30 s after its attach is passed over, unless all are like it. It has been sent nothing, so no order is at stake. At its first permit it takes its turn again.
That also frees the partitions that [Java leaves paused](a-new-topics-subscribe-timed-out.md). A consumer that was left behind does grant permits once it has reconnected, and then looks like any slow one.

**What was weighed.** To pass over every consumer until its first permit would need no timer, but would tell each newcomer that it is a standby and then that it is active.

**Cost.** Such a partition still waits for 30 to 40 s. A consumer that starts paused, or has no queue and does not call `receive`, loses its turn meanwhile.

**Test.** `a_failover_consumer_that_never_grants_a_permit_holds_up_no_other`. It scripts the consumer that is left behind, and does not force the client's race.

**What stays open.** The client's code confirms the rest: a partition's consumer grants its whole queue at every attach but its first, whatever has become of its parent. It is then
sent messages and acks none, as does an application that is slow or acks seldom. To take the partition from all of those would have two applications work on the same messages, so the broker does not.
`known_issue_a_failover_consumer_that_was_left_behind_holds_up_no_other_after_a_reconnection` scripts it. It has not been seen with the real client.

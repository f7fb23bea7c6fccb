# A closed Java consumer stayed active on a new partition

**This is open, and no fix has been tried.**

**How it showed.** Once, in the promise check's scenario `tls`. Two Java consumers were attached to a Failover subscription of five partitions, and neither got anything of the last partition for the two minutes
until the run ended. Nothing was lost. An earlier consumer had been closed while the topic grew and a broker was paused.

**Cause.** This is inferred, since the wire cannot be read under TLS. Java's consumer of a partitioned topic counts the partitions now and then, and subscribes to the new ones when the answer comes, without
looking whether it has been closed meanwhile. Nothing ever closes those subscriptions or reads from them. Failover picks its active consumer by the partition's number and the consumers' names. Who read
which of the five partitions was just what that rule gives if the closed consumer was still attached to the three new ones.

**What to try.** A consumer that has never granted a permit need not be active while another has granted one. That would also free the partitions that [Java leaves paused](a-new-topics-subscribe-timed-out.md).
It does not help if the closed consumer does grant permits, which only a run with a readable wire can tell.

**Test.** `known_issue_a_failover_consumer_that_never_grants_a_permit_holds_up_no_other` is expected to fail. It scripts the consumer that is left behind, and does not force the client's race.

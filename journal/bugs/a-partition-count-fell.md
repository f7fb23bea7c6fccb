# A topic's number of partitions fell

**How it showed.** In the promise check, a broker was paused while a topic grew from three partitions to four, and woke while etcd had no quorum. A Go consumer that had
four asked it at its next refresh, and was told three. It subscribed to all partitions again, left its old consumers attached, and could not ack what it had from the fourth.

**Cause.** A lane that gets no answer from etcd gives the number that it last saw, so that clients can still open the topics that exist. It did so however long it had been away.
Go's client asks its hosts in turn, and takes a lower number for that of a topic which was made anew. Its producers then route keys by the old number.

**Fix.** A lane already has [a lease on its limits](limit-not-heard.md), which etcd or else the seats renew as long as it has heard of every change. A growth now counts as such a change, in the
transaction that raises the number. Without the lease, Go is not told a remembered number, but gets an error after which it asks its next host. A remembered zero is still given: the attach that follows it is refused, and
the client keeps what it has. Other clients are answered as before, since they never give partitions up.

**Rejected.** To tell Go nothing from memory is simpler, but it could then open no partitioned topic in any outage of etcd. Its refresh looks just like its first question.

**Three gaps in that fix.** The old number was still told for the three seconds of the lease, and for as long as a broker was cut off from etcd together with two seats of each of its shards. So a growth now has two steps. Its beginning is
a change of its own, which tells brokers the number to come (`live/growing/`). The request then waits, as a lift of a limit does, until every lane has either heard that or lost its lease, and only then raises the number. A lane that has heard of
a higher number to come than the one it has tells Go nothing about that topic from memory.

The third gap was a topic that is deleted and made anew with more partitions. The deletion of a partitioned topic now counts as a change too, so a broker that misses it loses its lease. But nothing waits for that, so the first two gaps stay open for such a topic.
To wait would have to hold up every creation of a partitioned topic, also a client's first use of one, for three seconds whenever a broker is dead, and fail it while two seats are down. That has not been built.

**Cost.** A cluster with a partitioned topic reads etcd once a second for each lane, as one with a limit does. A growth is refused in the moment after an election in etcd. A broker that misses a growth loses its lease on the
limits too, so its subscriptions wait at an expired message until it reaches etcd. Without etcd, Go opens a partitioned topic only through a broker that has a shard and has missed nothing, and asks for up to its
operation timeout.

A growth takes 3.3 s longer while a broker is dead or cut off, and is answered with an error while two seats of a shard are down or cut off from etcd. Until a growth that failed has been repeated, Go cannot open that topic without etcd. A broker that misses the deletion
of a partitioned topic waits as one that misses a growth does. The format `metadata` has one more key, which older brokers pass over.

**Test.** `go_is_told_no_partitions_from_memory_by_a_lane_that_may_have_missed_a_growth`, `a_growth_ends_the_licence_of_a_lane_that_does_not_hear_of_it`, and the case `metadata/go-partitions-fall`.
For the gaps, `go_is_told_no_partitions_from_memory_between_the_start_of_a_growth_and_its_new_count`, `lanes_hear_of_a_growth_or_lose_their_licence_before_the_count_rises`,
`the_deletion_of_a_partitioned_topic_ends_the_licence_of_a_lane_that_does_not_hear_of_it` and the case `metadata/growth-not-heard`.
`known_issue_a_topic_is_made_anew_with_more_partitions_only_once_no_lane_relies_on_the_old_count` is expected to fail.

# A topic's number of partitions fell

**How it showed.** In the promise check, a broker was paused while a topic grew from three partitions to four, and woke while etcd had no quorum. A Go consumer that had
four asked it at its next refresh, and was told three. It subscribed to all partitions again, left its old consumers attached, and could not ack what it had from the fourth.

**Cause.** A lane that gets no answer from etcd gives the number that it last saw, so that clients can still open the topics that exist. It did so however long it had been away.
Go's client asks its hosts in turn, and takes a lower number for that of a topic which was made anew. Its producers then route keys by the old number.

**Fix.** A lane already has [a lease on its limits](limit-not-heard.md), which etcd or else the seats renew as long as it has heard of every change. A growth now counts as such a change, in the
transaction that raises the number. Without the lease, Go is not told a remembered number, but gets an error after which it asks its next host. A remembered zero is still given: the attach that follows it is refused, and
the client keeps what it has. Other clients are answered as before, since they never give partitions up.

**Rejected.** To tell Go nothing from memory is simpler, but it could then open no partitioned topic in any outage of etcd. Its refresh looks just like its first question.

**What it assumes.** The lease lasts three seconds, and Go refreshes once a minute by default. It also takes seats that have heard of the growth, so it does not cover a broker that is cut off
from etcd together with two seats of each of its shards. A topic that is deleted and made anew is a new topic, whose number may be lower in truth.

**Cost.** A cluster with a partitioned topic reads etcd once a second for each lane, as one with a limit does. A growth is refused in the moment after an election in etcd. A broker that misses a growth loses its lease on the
limits too, so its subscriptions wait at an expired message until it reaches etcd. Without etcd, Go opens a partitioned topic only through a broker that has a shard and has missed nothing, and asks for up to its
operation timeout. No format changed.

**Test.** `go_is_told_no_partitions_from_memory_by_a_lane_that_may_have_missed_a_growth`, `a_growth_ends_the_licence_of_a_lane_that_does_not_hear_of_it`, and the case `metadata/go-partitions-fall`.

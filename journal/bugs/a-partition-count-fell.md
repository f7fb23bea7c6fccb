# A topic's number of partitions fell

**How it showed.** In the promise check, a broker was paused while a topic grew from three partitions to four, and woke while etcd had no quorum. A Go consumer that had
four asked it at its next refresh, and was told three. It subscribed to all partitions again, left its old consumers attached, and could not ack what it had from the fourth.

**Cause.** A lane that gets no answer from etcd gives the number that it last saw, so that clients can still open the topics that exist. It did so however long it had been away.
Go's client asks its hosts in turn, and takes a lower number for that of a topic which was made anew. Its producers then route keys by the old number.

**Fix.** A lane already has [a lease on its limits](limit-not-heard.md), which etcd or else the seats renew as long as it has heard of every change. A growth now counts as such a change, in the
transaction that raises the number. Without the lease, Go is not told a remembered number, but gets an error after which it asks its next host. A remembered zero is still given: the attach that follows it is refused, and
the client keeps what it has. [Other clients are refused too](a-cut-off-broker-told-old-partitions.md).

**Rejected.** To tell Go nothing from memory is simpler, but it could then open no partitioned topic in any outage of etcd. Its refresh looks just like its first question.

**Three gaps in that fix.** The old number was still told for the three seconds of the lease, and for as long as a broker was cut off from etcd together with two seats of each of its shards. So a growth now has two steps. Its beginning is
a change of its own, which tells brokers the number to come (`live/growing/`). The request then waits, as a lift of a limit does, until every lane has either heard that or lost its lease, and only then raises the number. A lane that has heard of
a higher number to come than the one it has tells Go nothing about that topic from memory.

The third gap was a topic that is deleted and made anew. A first attempt only counted the deletion as a change. Nothing waited for that, so the first two gaps stayed open. To have the creation wait would hold up every
client's first use of a partitioned topic. So the deletion waits instead. Once its owners have deleted the partitions, it announces the largest number as the one to come, and frees the name only when that has been heard.

**Former seats.** A broker that was cut off from etcd together with its seats went on asking them after another had taken its shard over. A growth waits for the present seats alone, so that broker told the old number for as long as the cut lasted.
A lane that loses a shard now has its broker forget that shard's seats. Even former seats that had heard of the growth left a lease running for 2.5 s. So if an ack quorum of any nodes have not noted the change, the request waits for a lease and a second more.

**A fence that went unheard.** That assumed that a deposed broker meets the fence before it hears its former seats' word. If it reached their HTTP ports but not their ports for entries, it never did, and told the old number until it or they
reached etcd. So the question now names one generation that the broker takes to be open, and the incarnation that has the seat. A node that has been fenced there, or has restarted since, refuses its word. A takeover leaves no ack quorum
unfenced, so the last word was given before it, and the wait above outlasts its lease. One generation is enough, since a change waits for the seats of every shard.

That costs a broker its lease without etcd if its only shard is still being taken over, or if two of the named seats have restarted. An older storage node passes over the addition, so it holds once all are upgraded.
The broker names the generation that its watch last showed, for its lowest shard. So it also has no lease if the watch broke before it showed the end of any of its takeovers, until the watch is back. And if that one shard
was taken from it unheard, its healthy shards lose the lease too, until it meets the fence or reaches etcd. Meanwhile a subscription waits at an expired message, a producer at a repeated ID, and Go for a number of partitions.
The tests are `a_fence_or_a_restart_ends_a_seat_and_a_roll_does_not` and the case `metadata/growth-behind-an-unheard-fence`.

**A namespace's deletion timed out.** Each of its topics waited by itself, sixteen at a time. With two of six storage nodes away, 320 topics took longer than the minute that Java's admin client waits. Up to 256 topics now share one wait.
The namespaces of a tenant still wait one after another. The case is `metadata/namespace-deleted-without-two-nodes`.

**Cost.** A cluster with a partitioned topic reads etcd once a second for each lane, as one with a limit does. A growth is refused in the moment after an election in etcd. A broker that misses a growth loses its lease on the
limits too, so its subscriptions wait at an expired message until it reaches etcd. Without etcd, Go opens a partitioned topic only through a broker that has a shard and has missed nothing, and asks for up to its
operation timeout.

A growth, or the deletion of a partitioned topic, takes 3.3 s longer while a broker is dead or cut off, and 4.3 s longer while two storage nodes are. It is answered with an error while two seats of a shard are down or cut off from etcd. A deletion then keeps its
name from being used until they are back. Until a growth that failed has been repeated, Go cannot open that topic without etcd. A broker that misses the deletion
of a partitioned topic waits as one that misses a growth does. The format `metadata` has one more key, which older brokers pass over.

**Test.** `no_client_is_told_partitions_from_memory_by_a_lane_that_may_have_missed_a_growth`, `a_growth_ends_the_lease_of_a_lane_that_does_not_hear_of_it`, and the case `metadata/go-partitions-fall`.
For the gaps, `go_is_told_no_partitions_from_memory_between_the_start_of_a_growth_and_its_new_count`, `lanes_hear_of_a_growth_or_lose_their_lease_before_the_count_rises`,
`lanes_hear_of_a_partitioned_topics_deletion_or_lose_their_lease_before_its_name_is_free`, and the cases `metadata/growth-not-heard`, `metadata/deletion-not-heard` and `metadata/growth-behind-old-seats`.

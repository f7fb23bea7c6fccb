# A broker without etcd told an old number of partitions, and a subscription missed messages

**Found by** an independent test of the core. A topic grew from 2 to 4 partitions while one broker was cut off from etcd. A Python consumer then subscribed through that broker to two, and never got what the others took in the next minute.

**Cause.** A lane that knew that it might have missed a growth refused only Go, on the ground that other clients never give partitions up. That overlooked new clients.

**Fix.** It refuses every client, with the error after which they try again.

A growth between a client's count and its subscribe did the same with no fault, since only a subscription at `Latest` got [bookmarks](a-slow-client-missed-new-partitions.md). One at `Earliest` now gets them too.
The same test met a cut-off broker that held a lookup for 20 s, because the shard had got its first owner since. It now sends the client on a search.

**Cost.** Without etcd, a partitioned topic can be opened only through a broker that has missed nothing.
A bookmark that nobody comes for holds retention back, as an independent test saw with one worker for each partition. `known_issue_a_bookmark_that_nobody_comes_for_holds_no_retention_back` is expected to fail.

**Test.** `no_client_is_told_partitions_from_memory_by_a_lane_that_may_have_missed_a_growth`, `a_new_subscription_waits_for_bookmarks_on_every_partition_that_growths_have_added`, `a_lookup_finds_the_only_broker_that_knows_of_a_shards_first_owner`.

## A broker without a shard

**Found by** an independent test of that fix: such a broker has no seats to ask, so without etcd it refused every client.

**Fix.** A growth waits until two storage nodes have noted it, and the broker takes the word of all nodes but one. A node that has witnessed a join of which the broker does not know gives none.

**Test.** `a_broker_without_a_shard_has_the_word_of_all_storage_nodes_but_one`, and the case `metadata/idle-broker-counts-partitions`.

# A client that had counted the partitions before a growth missed the new ones' first messages

**How it showed.** A client was told of one partition, the topic grew, and the client then subscribed at `Latest`. It found the other partitions at its
next poll, and never got what they had taken until then.

**Cause.** Each partition took "the latest" to mean the moment at which the client reached it. A growth waited one second for such clients, which only narrowed the race.

**Fix.** A growth tells the first partition which others it has added. Before a durable subscription is made at the end of that one, each of the others
notes its own end under the subscription's name, as a *bookmark*. If the subscription is later made there at `Latest`, it starts at the bookmark
(`topics/src/operations/bookmarks.rs`). The bookmarks are set while the client's call is under way, so it gets everything that is published after that
call, and nothing from before it. No clock is involved, and the growth's timer is gone.

A bookmark is kept like the place of a reader that is away: for six hours, of which the first two minutes hold up the retention. Stock clients poll once a minute.
An operator who empties a single partition also deletes its bookmarks, or in the first one the record of the growths.

**Rejected, by reasoning.** A new partition could ask the first when its subscription began, and start at that time. But a topic knows its messages'
times only to a quarter of a second, by another broker's clock, so every ordinary subscription to a topic that has grown would get older messages. To make
the subscription itself on the new partitions would leave a backlog for good behind a consumer that wants only the first.

**Cost.** On a topic that has grown, a new subscription at `Latest` waits for one commit on each added partition, which took 5 s for 10,000 on a busy machine.
An application that subscribes to single
partitions under one name starts, on the added ones, where it began on the first, if that was within six hours. A growth makes its partitions at their owners at
once. The format `state-ledger` has the new record `Grown`, and `node-api` two new verbs. A growth by an earlier build has left no such record.

**Test.** The case `admin/slow-client-misses-partitions`, `a_client_that_subscribes_long_after_it_counted_the_partitions_misses_nothing`,
`a_new_subscription_waits_for_bookmarks_on_every_partition_that_growths_have_added`,
`a_bookmark_outlives_its_owner_is_not_moved_by_a_repeat_and_counts_once`, `a_bookmark_goes_when_an_operator_deletes_its_subscription`.

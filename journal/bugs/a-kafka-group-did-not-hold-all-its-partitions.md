# A Kafka group did not hold all its partitions

**Found by** [an independent test](../promise-check-runs.md#what-groups-hold-and-meet), without any fault.

**How it showed.** In a namespace that retained nothing, records were deleted before a group had read them, in two ways.

**First cause.** A shard has a topic only from its first client on. A commit in a partition without one was saved, but made no subscription, and nothing made one later.

**Fix.** The owner says that it lacks the topic, and gives a mark. The group's home then asks the catalogue, and has the owner make the topic unless a deletion has come since the mark. Operators' requests are guarded in the same way. The commit is answered only once the hold is saved.

**Second cause.** Most clients commit only where they have had a record, and only a commit made a hold.

**Fix.** At the first commit of each generation, the home reads its members' assignments. Each partition without an offset gets a stand-in, which holds all of it and is never told to a client. Its serial is the lowest of the tenure, so that it cannot overtake a member's commit that is on its way. Holding from the assignment on was not chosen, since every console consumer would then pin its topic without ever committing.

A later fix [holds whole topics](a-kafka-groups-holds-did-not-follow-its-records.md), and not only what is assigned.

**Tests.** `a_commit_holds_a_partition_that_has_never_been_used`, `a_commit_holds_the_groups_other_partitions_whole`, and two cases in `tests/cases/kafka/holds.py`.

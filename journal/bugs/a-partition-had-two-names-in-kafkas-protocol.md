# A partition had two names in Kafka's protocol

**Found by** a model tester, with librdkafka and no fault.

**How it showed.** Partition 0 of `scans` could also be used as the topic `scans-partition-0`. That did harm in three ways.

- An idempotent producer that sent under both names had 100 records confirmed, and 50 were not stored.
- A group that had committed 0 under one name and the end under the other lost its hold, and the retention took all 100 records.
- DeleteTopics with the second name emptied one partition, which then gave its offsets out again.

**Cause.** `names::partition_named` led both names to one partition. Clients number their batches and commit their offsets for each name, while a partition has one series for each producer and one subscription for each group.

**Fix.** `names::whole_topic`, which every call uses, refuses a name that a partition can have. Such a name is never listed either.

The admin API can still empty one partition, which repeated its offsets in the same way. Such a partition is now made anew in the same step, and counts on from where it had stopped.

**What it costs.** A plain topic that is merely named like a partition cannot be used by Kafka's clients. No such topic can be created any more.

**Tests.** `a_partition_has_no_second_name` and `a_partition_that_is_emptied_goes_on_above_its_old_offsets`.

# Kafka's offsets were too sparse for real clients

**Found by** a model tester, with clients that the tests did not use, at `1ecf8a5c`.

**How it showed.** After one restore, offsets went on at 2⁵³. node-rdkafka has them as JavaScript's numbers, so its commits were off by one, and of 60 records 7 were never handled. After a rebuild of etcd, a job of Spark's with `maxOffsetsPerTrigger` would have needed 4.5 billion triggers to reach the next record. With default settings it crawled in the same way among the messages from before a topic's first Kafka client, where a lag also looked a million times too large.

**Cause.** Every leap of the generations' numbers moved the count by 2⁵² or more, even at a rebuild that lost nothing. And a topic counted its messages only from its first Kafka client on.

**Fix.** `kafka = true` is the default. [The count leaps](../kafka-offsets.md#how-far-the-count-leaps) only where something may be lost, and only to what some history of its shard can have reached.

**Cost.** Every entry of a new topic is copied once more, and is 11 bytes larger, which [the main job does not show](../kafka-offsets.md#the-options). One topic takes at most 2²³ messages a second. Offsets now rely on a clock that is about right at a restore, as message IDs do at a cold start. The roll call's record has two new fields, and the state ledger two new records.

**Tests.** `a_leap_passes_what_the_lost_time_can_have_given_out_and_is_made_once`, `a_later_restore_leaps_further_whichever_backup_it_takes`, `a_rebuild_begins_an_era_only_if_something_may_be_lost`, and those in `entries/leaps.rs`.

# A shard that took over two seconds to load was never served again

**Symptom.** With 1.36 million remembered producer names on one topic, one broker's death left the shard unserved for good. Every broker in turn
claimed it, fell silent, and lost all of its lane's shards.

**Cause.** The snapshot and all later commits were applied in one turn, during which the lane sent no heartbeat.

**Fix.** A lane applies about 100,000 records or names in a turn, and a shard has at most 32 reads of its state outstanding. One record can hold
all of a topic's names, as every snapshot of earlier builds does, so such a record is decoded a name at a time (`topics/src/state/replay.rs`).

**Cost.** A millisecond for each further turn.

[Other work that grew with the names](long-turns-over-names.md) was divided later.

**Tests.** `a_large_state_is_loaded_over_many_turns_with_few_reads_at_a_time` in `pulsar/src/tests/large_state.rs`, and
`one_record_with_all_of_a_topics_names_is_applied_a_name_at_a_time` in `replay.rs`. The simulator now draws tiny turns.

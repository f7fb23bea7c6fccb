# A shard that took over two seconds to load was never served again

**Symptom.** With 1.36 million remembered producer names on one topic, one broker's death left the shard unserved for good. Every broker in turn
claimed it, fell silent, and lost all of its lane's shards.

**Cause.** The snapshot and all later commits were applied in one turn, during which the lane sent no heartbeat.

**Fix.** A lane applies about 100,000 records or names in a turn, and a shard has at most 32 reads of its state outstanding. One record can hold
all of a topic's names, as every snapshot of earlier builds does, so such a record is decoded a name at a time (`topics/src/state/replay.rs`).

**Cost.** A millisecond for each further turn.

**What still grows.** Housekeeping visits all of a shard's names in one turn, and a shard that is lost is freed in one. With 2.7 million names, neither cost a
takeover; much larger states were not tried. A salvage after `accept-loss` decodes what is left in one turn if the last snapshot is not whole.

**Tests.** `a_large_state_is_loaded_over_many_turns_with_few_reads_at_a_time` in `pulsar/src/tests/large_state.rs`, and
`one_record_with_all_of_a_topics_names_is_applied_a_name_at_a_time` in `replay.rs`. The simulator now draws tiny turns.

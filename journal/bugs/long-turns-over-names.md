# Four kinds of work over a shard's names took seconds in one turn

**How it showed.** By measurement. A lane that is silent for two seconds loses all its shards. One of the default size accepts about two million producer names, and one of 16 GiB sixteen million.
These are seconds of processor time for one topic, in a release build on a machine that was several times overloaded.

| Work | 2 million names | 16 million |
|---|--:|--:|
| Housekeeping's pass, every five seconds | 0.7 | 5.4 |
| The same, when all of them expire, as after `deduplication_seconds` is lowered | 6.1 | 58 |
| Freeing a lost shard, or a deleted topic | 0.6 | 5.1 |
| A salvage whose last snapshot is not whole | 0.9 | 12 |

The passes and the salvage would have struck every successor in turn.

**Cause.** Each visited every name before the lane could send another heartbeat.

**Fix.** All take their steps from the allowance that loading already had. Housekeeping goes on with a topic's names a millisecond later, at most 12,500 in a turn, and
begins no new look meanwhile. A name's first interval of absence counts from the end of the pass that found it absent, so nothing expires early. The names of a lost shard or a deleted topic are freed
at the lane's ticks, 100,000 at a time, and also as fast as any shard loads. A salvage decodes an entry at a time. A trim no longer searches more than 65,536 names for the oldest fingerprint, but keeps
the IDs of the last 16 ledgers in any case.

**Cost.** Those names' memory is given back up to five seconds later in a lane of the default size, and no budget counts it meanwhile.

**What still grows.** A topic's statistics, its unload and an exclusive producer's attach read through its names to find the attached ones. A successor that replays a topic's deletion frees its names at once. A salvage
decodes in one turn a snapshot that an earlier build wrote as one record. None of these does more than a row of the table, so none takes a second in a lane of the default size.
[The limits](../../docs/reference/limits.md#what-is-not-bounded) advise more threads rather than much larger ones.

**Tests.** `names_that_expire_together_go_over_many_turns`, `the_names_of_a_lost_shard_are_freed_over_many_turns` and `a_salvage_takes_many_turns`, in `pulsar/src/tests/large_state.rs`.

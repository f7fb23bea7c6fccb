# A takeover decompressed a whole read in one turn

**How it showed.** It was found by reading, and then by a test. A new owner replays each topic's newest entries, and under Pulsar's deduplication it opens Go's and Python's batches for their sequence IDs. A read has 256 KiB,
which may decompress to 256 MiB, and a flush took 32 reads. The lane's other topics would have waited for all of it, and after two seconds they would have been taken over.

**Cause.** A publish is charged for its time, and the loading of the state ledger for its steps. The replay was bounded only by the bytes that it had read.

**Fix.** A compressed batch is charged to the steps that loading has in each turn, by the size that it claims. Once those are spent, the rest waits for the next turn, and its topic reads no further meanwhile
(`topics/src/operations/takeover.rs`). So a turn replays about 6 MB of such batches, and at most two larger ones. Other entries are replayed at once, as before.

**Cost.** A takeover waits a millisecond and a turn for each 6 MB in compressed batches that it replays, whether or not it has to open them.

**Tests.** `a_tail_of_compressed_batches_is_replayed_over_many_turns` and `an_owner_that_is_deposed_at_any_step_of_a_replay_leaves_every_resend_recognised`. The simulator's clients do not compress, so its replays never pause.

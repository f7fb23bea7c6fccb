# One slow snapshot followed another, and no attach got through

**Symptom.** In about one seed of 15,000, the simulator's producers or readers could never attach again, although every fault had healed. Each attach
timed out while the state ledger was busy.

**Cause.** An attach waits for a commit. That commit was a snapshot, which a tiny window stretched beyond the client's patience. The shard rolled
meanwhile, so the next snapshot was due at once, and the client's next attempt began it. Nothing limited the share of its time that a shard spent on snapshots.

**Failed attempt.** The simulator's smallest window was raised from 16 bytes to 200, on the grounds that a real broker has at least 1 MiB. But the test
was right. The simulator scales down the state and the client's patience as well as the window, and a real shard is assured of only 4 KiB for each
round trip when stuck shards hold the window. At 60 ms for a round trip, that is about the 64 KiB a second by which early snapshots are paced, and the pace is counted
from a snapshot's start. So with a state of a few megabytes and a topic that is trimmed now and then, snapshots of over 30 s would follow one another without a break. This
follows from the code; it was not staged with real processes. The draw is 16 to 1,000 again.

**Fix.** After a snapshot, no other begins for three times as long as it took, and at most for three minutes (`RESPITE` in `topics/src/state/writer.rs`). The
exception is when the small commits since then have added up to twice its size, in which case they have had their turn. Three seeds that failed with
the first draw pass with this change alone. So did 600 seeds with the smallest windows, slow links and frequent rolls, of which one failed without it.

**Cost.** After a slow snapshot, old generations of the state ledger are kept for up to three minutes longer. One snapshot still holds up attaches and ack receipts.

**Test.** `a_slow_snapshot_is_not_followed_at_once_by_another` in `pulsar/src/tests/large_state.rs`.

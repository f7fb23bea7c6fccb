# A broker that died just after opening a generation was noticed late

**Symptom.** A killed broker's shard had no new owner after 100 ms, in a healthy cluster. It cost time and no data.

**Found by** the simulator's drills, in 1 of 4,000 seeds: the one in which a shard was first used 50 ms before the kill.

**Cause.** Successors told the witnesses which shards to watch only at their next tick, up to 250 ms after a record changed.
A witness then kept the news until its next report, up to 100 ms more.

**Fix.** Watches follow a changed record within 40 ms, and a new watcher hears of a closed connection at once.

**Test.** `a_close_is_reported_at_once_to_a_watcher_that_comes_after_it`, and the same drill.

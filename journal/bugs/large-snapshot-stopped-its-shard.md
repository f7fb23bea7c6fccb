# A large snapshot stopped its shard for good

**Symptom.** With default settings, 640,000 programs sent 16 messages each to one topic and exited without reading their receipts. The shard
then took no message on any broker, amid hundreds of takeovers, and restarting every node did not help. Lowering `memory_bytes` did the same
to a smaller state. With a very large `memory_bytes`, a broker that died near the end of a snapshot left a tail that no successor could fetch.

**Cause.** A snapshot was made and appended whole, in one turn. A link to a storage node is closed when its queue exceeds a sixteenth of the
lane's memory, so a larger snapshot closed every link, unsent. Each successor then wrote the same snapshot.

**Fix.** A commit's entries are appended only as the lane's window has room, which is 8 MiB at most and is shared among shards by the rule of
`budget`. A shard with nothing unconfirmed may always append 4 KiB, so a stuck one stops no other. What waits for a commit is queued
behind its last entry. The loader already ignored unfinished commits.

Making the snapshot whole and only writing it gradually would have left a turn that grows with the state. So it is also made in slices, between
topics and between one topic's names, with the changes to what has been copied in between (`topics/src/state/snapshot.rs`). The records are
the same as before, and so is the format.

**Cost.** A snapshot is written at no more than 6 MiB for each sync of the disks. The shard's attaches and ack receipts wait for it, but
publishes no longer do. One topic's subscriptions are still copied in one turn, and there are at most 10,000.

**Tests.** `a_snapshot_is_written_within_the_window_and_answers_only_when_it_is_whole` and its neighbours in `pulsar/src/tests/large_state.rs`.
The simulator now draws tiny windows.

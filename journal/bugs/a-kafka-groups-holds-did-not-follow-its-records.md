# A Kafka group's holds did not follow its records

**Found by** model testers, with stock clients.

**How it showed.**

| Trigger | What happened |
|---|---|
| A deletion of a group is interrupted while storage stalls | The group kept its offsets and lost its holds. 0 of 400 unread records were kept. |
| A deletion reaches a coordinator that has been cut off | The deletion failed, and yet its letters ended all 12 holds when the cut healed. 0 of 120 were kept. |
| A consumer that chooses its own partitions commits in some of them | The others were not held. |
| A topic grows, and its group is then deleted | The added partitions stayed held for good. |
| A commit is repeated at a successor | The subscription kept a backlog, although the offset was at the end. |
| A running group drops a topic | Its offsets there could not be deleted, so the topic stayed held. |
| A new group begins at the end of a quiet partition, under a backlog limit that holds producers | The partition's history counted as its backlog, and nothing could be produced that it might have committed. |

**Cause.** Calls moved the holds, partition by partition, and died with their connections. A deletion ended the holds first and saved itself afterwards, under a serial that a successor's letters did not pass.

**Fix.** A call only tightens a hold and writes records. `homes/holds.rs` alone loosens one. It derives a partition's hold from its record, waits until that is durable, and repeats the letter until it is answered. It does so after every commit, every deletion and every takeover, under a fresh serial, and only while no commit of that partition waits.

- A deletion writes the new record `Releasing` for every partition of each topic. That record stays until the owner has answered, so any later home finishes the work. A first commit writes it too, so that one which fails leaves no hold.
- A commit gives every other partition of its topic a stand-in, in the same write. A first offset is refused, with a code that clients retry, unless all of them are held. If the topic has been made anew, the other partitions' records are checked too.
- A subscription knows whether its group has an offset there. Without one it stops no producer. A growth gives its copies no offset, where it used to copy the first partition's.
- OffsetDelete reads the members' subscriptions, and refuses only the topics among them.

**What was not chosen.** One record for a whole topic would be smaller. But each partition needs its own ordinal, by which a record of a deleted topic is recognised before it puts a hold on its namesake.

**What it costs.** A group's first commit in a topic takes one more round, and waits for the owners of all its partitions. A repeated commit now sends two letters, as any other does, and a takeover writes once for each offset. A consumer that reads one partition on purpose holds the others too. A deletion is answered up to 3 s later if an owner is away.

**Tests.** All of `crates/core/kafka/tests/clients/holds.rs`.

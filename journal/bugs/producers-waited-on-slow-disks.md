# Producers waited for over half a minute while every disk was slow

**How it showed.** In the promise check every sync took 1.2 s for 45 s, and some producers got no receipt for all that time, although the load was light. Both records that were traced had
`roll_bytes` at 100,000, and a journal of 32 MiB.

**Causes.**

- *Rolls fed on themselves.* A roll writes all that is unconfirmed again, behind its first copy. Once a shard's queue was longer than `roll_bytes`, each little that the disks confirmed set off another roll, which
  made the queue longer still. Every burst of receipts in the records begins at entry 0 of a new generation.
- *Storage nodes stopped committing for 10 to 15 s at a time.* Reusing a segment of the journal takes a sync of the directory. Those run one at a time, and seven other threads may each be waiting to make their own.
  That fits the pauses, but the records do not show what the nodes waited for.

**Fix.** While a shard's seats are slow, a roll for size waits until it closes eight times as much as it would write again (`ledger/src/owner/roll.rs`). Threads that wait to sync the directory share the next sync, which begins after all of them
have asked (`storage-node/src/syncs.rs`). With such settings and 600 kB a second, the slowest publish fell from 40 s to 10 s, in one run each.

**Tried first.** With a roll that waited only until it closed as much as it wrote again, the disks still had half as much again to write, and the slowest publish took 18 and 35 s.

**Cost.** While the disks are behind, a generation can grow to eight times what is unconfirmed. With the default `roll_bytes` and a window of 32 MiB nothing changes.

**What is left.**

- A node commits at most an eighth of a segment with each sync, which is 1 MiB by default. A load beyond that waits in a queue, for as long as it lasts: 33 s at 800 kB a second in the same cluster, without any roll for size.
- An attach is answered once a commit has made it durable. That commit used to wait for the one before it, which took up to four syncs in all. It now follows up to 15 that are in flight, unless
  one of them is a snapshot (`an_attach_waits_for_no_earlier_commit`). Acks still gather behind one commit.
- Even with a long timeout, that wait lets [Java drop its connection again and again](java-dropped-its-connection-for-a-closed-consumer.md) if the application keeps closing consumers.

**Tests.** `a_roll_for_size_waits_while_it_would_write_much_again`, `those_who_wait_to_sync_the_directory_share_the_next_sync_and_its_outcome`, and the case `storage/slow-disks-and-small-generations`.

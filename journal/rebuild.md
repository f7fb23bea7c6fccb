# Rebuilding etcd from the storage nodes

**Verdict.** Every generation begins with its shard's records, and storage nodes copy the rest of etcd to a file. A rebuild only reads the nodes, and leaves each shard's newest generation open for an ordinary takeover. **This stands.**

**The problem.** Messages had three copies, but without etcd none could be read, and a backup was out of date at the next roll.

## The options

All but the chosen ones were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| A shard's records | Its generation's first ticket. Tickets are confirmed in order, so no new wait is needed. | Nodes that mirror all of etcd: each takeover would wait for their watches. Contents only before the first message: an idle shard's last end could then grow at a rebuild, by an entry that was refused days before. |
| Trims | A note in the same ledger, confirmed before etcd is asked. A rebuilt record is then exact, so a missing copy can be named, and a freed ledger ID needs no rule of its own. | Holding ledger IDs until contents omit them. |
| The catalogue | Up to five nodes of a rack follow etcd into a file. An answer waits until two disks, in two racks, have what it wrote or read. | Shard 0's owner copies it into a ledger: no creation is answered while that shard is down, and commands that write etcd need a broker. A watch for each prefix: their order is not defined. |
| Fencing | A node is surveyed only in a run without etcd, which takes no append and has no reconciler. Before its last write the rebuild checks that no node has restarted. | A survey of serving nodes, which needs a durable pause and a way to end it. |
| The newest generation | It stays open, on the nodes that have it now. | The command fences, decides and copies: a second copy of recovery. |
| The lineage | What the contents list, and any number since the last leap. All else on a disk is given up, and so kept. | All tenures in the contents: a takeover would read a list that grows for ever. |
| A restored etcd | The node sets its copy aside and begins another. A rebuild merges the two. | Refusing all changes, which would end the way through `accept-loss`. |

A rebuild reads a generation's index only if its holders are not its listed seats, or it is striped. So its time follows the number of records, and not the bytes.

## Figures

Three brokers and three storage nodes in memory, 1,024 shards, on a machine with a load of about 100. The builds alternated, and all three runs are given. They are rough.

| | Before | After |
|---|--:|--:|
| Publish p50 at 10,000 a second, ms | 1.6, 1.1, 1.2 | 1.0, 2.1, 0.7 |
| The slowest of 370 takeovers, ms | 307, 341, 329 | 301, 492, 315 |
| 10,000 producers make their topics, s | 1.9, 1.8, 1.6 | 1.7, 3.5, 1.7 |
| One topic made through the admin API, ms | 18.6, 18.4, 19.0 | 21.6, 22.4, 21.6 |
| The same by 16 callers, a second | 535, 423, 516 | 355, 353, 421 |

The admin API's creations are slower, because each node tells etcd what it has saved and the broker hears that from a watch. Asking the nodes directly would save that write.

A local rebuild, with the cluster's restart, took 3.7 s for 10,700 topics. It took 4.4 s for 50,000 that `dafac1f` had stored, without one of four nodes, after four kills of the command. No old or large history was timed.

## What went wrong

- **A roll lost a trim.** New contents listed the trims whose notes the owner had seen confirmed at its last tick. One that was confirmed between that tick and the roll was in neither generation's contents, and a rebuild listed deleted
  ledgers. The simulator found it in 1,000 seeds, before it landed. The model has no ticks, and could not.
- The simulator also found a lost node without a record, for which recoveries waited for ever; a copy that was left unseated because one seat had everything; and limits that were suspended for a roll call that no copy knew.
- Its budget of one bad disk at first ended when that disk's node had caught up. After a rebuild other nodes may have its seats, and five seeds in 20,000 spoiled a second disk before they had copied them. In each, the rebuild had given the
  bad node's seat in the open generation to another, and the node counted as recovered within 40 ms of that. The budget, and the manual, now wait for all nodes.
- Members on empty directories make a blank cluster, and a broker forgot its own when it was restarted. With two empty nodes a tester got 15 receipts from that cluster, one under an ID of the real one. A broker now notes in the
  blank store which cluster it has lost, before it stops, and nobody joins past that note. It answers nothing without a storage node, either.
- Merging after a restore at first let the later change win. A tester showed a revoked right come back with another grant, which had been added to the backup's record. Nodes now keep the store as they found it restored too, so the merge is three-way. Where both sides changed a record the earlier wins, and is named. Its fields are not merged.
- The contents have the highest ledger ID, and the writer had just begun to index a vector by it: 137 GB for each shard.
- The model was written after the rules that it calls, and not before. It found nothing in them: they hold in 6.2 million states with two swaps, and 2.2 million with two rebuilds.

## What is left

- A rebuild also makes a trim whose note is on one disk. If that disk and etcd are both lost again before any takeover, the ledger is listed once more. The next owner trims it, but the command may first stop over its missing entries.
- If no broker runs when the members start empty, nobody leaves that note, and one that was waiting for etcd can join before it is left. Then two empty storage nodes still make the blank cluster work. Only a cluster's ID in the brokers' settings could tell it from a new one.
- A rebuild gives a lost node's seat to any node that has a part of it. With a further bad disk, a recovery may then miss a loss that it would have named.
- Disks' marks are not copied, so an old copy of a disk beside a lost node goes unnoticed.
- A node takes a new snapshot of the catalogue at every start, and changes wait for two such snapshots after a power cut.
- A trimmed generation from before the last cold start, which some disk still has, is kept for good, and counted as foreign. Shared files bring such generations back at a restart: a tester saw 7 to 14 at each rebuild after the first.
- Each rebuild uses one of about 240 skips of the generations' numbers.
- A refusal that rests on an unsaved deletion, such as a 404 to a repeated request, does not wait.
- The simulator drops its checks of topics for a shard whose newest generation is given up, which only the model covers. It excuses whatever a rebuild leaves aside.
- The simulator's nodes copy the catalogue whole. The watch, the wait before an answer and the merge after a restore are tested on real processes only.
- `import-shards` stays, since programs may call it.

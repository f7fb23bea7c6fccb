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
| A restored etcd | [It gets the newest copy back whole](one-catalogue.md), during the roll call. | Refusing all changes, which would end the way through `accept-loss`. Merging two copies at the rebuild, which was built and removed. |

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

## A blank cluster

Members on empty directories make a new cluster, emptied storage nodes join it, and a restarted broker remembers nothing. [That lost messages](bugs/blank-cluster-before-a-rebuild.md).

| Option | Verdict |
|---|---|
| A running broker notes in the blank store which cluster it has lost | Built in `023f5d97`, and removed. It is no help after a power cut. |
| A storage node that is refused at its start leaves a note | Kept. Alone it is a race, which the emptied rack can win. The note lapses when that node registers, so emptying everything still begins a new cluster. |
| The cluster's ID in the brokers' settings | Rejected. `cluster init` must give the same files on every machine, so it cannot draw an ID, and settings that exist have none. |
| A file beside a broker's settings | Rejected. That folder is read-only under systemd and Helm. |
| **A broker serves an unused cluster only once it has more nodes than may be lost with etcd** | Chosen: an ack quorum, and not all in one named rack. It needs no memory and no setting. |

A new cluster with one named rack looks exactly like an emptied rack of a lost one. At first a broker that named no rack served it after 10 s, so that every setting of `dafac1f` kept working. That lost messages when the survivors booted later.
Now it waits for good, and says to name no rack, which changes nothing else for such a cluster. The 10 s remain where every node is on loopback and the broker names no rack. There a rack is only a label, and no machine's loss takes one alone; deleting those folders by hand still fools the broker.

## What went wrong

- **Real nodes could delete too soon after a rebuild.** A rebuilt shard's reads are in doubt until a takeover has written new contents, but etcd's client overwrote that mark with its own. The simulator does not use that client. It was found by reading; only a second rebuild before the takeover could have missed those ledgers.
- **A roll lost a trim.** New contents listed the trims whose notes the owner had seen confirmed at its last tick. One that was confirmed between that tick and the roll was in neither generation's contents, and a rebuild listed deleted
  ledgers. The simulator found it in 1,000 seeds, before it landed. The model has no ticks, and could not.
- The simulator also found a lost node without a record, for which recoveries waited for ever; a copy that was left unseated because one seat had everything; and limits that were suspended for a roll call that no copy knew.
- Its budget of one bad disk at first ended when no record named a lost node, or a replaced one had caught up. A rebuild cannot know what repair had moved to that disk, so this came too early, and eight seeds in 30,000 lost a
  second disk while some entry or the catalogue had one copy. The simulator now reads the disks, and the manual says to wait for `verify`.
- A rebuild makes a trim whose note is on one disk. When that disk and etcd were lost again, the ledger was listed once more, but the nodes had deleted it. They now delete nothing until a takeover has followed the rebuild.
- We raised the simulator's pace of repair, because one seed had to move 2.9 MB. It should not have had to: with two racks, placement could put a whole write set in one, and repair then moved a seat. The pace is as it was.
- Merging after a restore at first let the later change win. A tester showed a revoked right come back with another grant, which had been added to the backup's record. Nodes now keep the store as they found it restored too, so the merge is three-way. Where both sides changed a record the earlier wins, and is named. Its fields are not merged.
- [A second restore overwrote the copy that was set aside, and clients gave lost names new meanings](bugs/restores-before-a-rebuild.md).
- A rebuild gave an empty seat to a recovery's substitute, in the rack of another seat, and the next recovery counted their two copies as a quorum. It now asks the racks whenever seats share one.
- Draining nodes kept their places among those that copy the catalogue, so replacing all of them left no copy for 20 s. Only active nodes count now, and a drain waits for them.
- The contents have the highest ledger ID, and the writer had just begun to index a vector by it: 137 GB for each shard.
- The model was written after the rules that it calls, and not before. It found nothing in them: they hold in 6.2 million states with two swaps, and 2.2 million with two rebuilds.

## What is left

- A node takes a new snapshot of the catalogue at every start, and changes wait for two such snapshots after a power cut.
- A trimmed generation from before the last cold start, which some disk still has, is kept for good, and counted as foreign. Shared files bring such generations back at a restart: a tester saw 7 to 14 at each rebuild after the first.
- Contents list every closed generation, so they grow with a shard's age until merges bound it: by 8 kB a roll with 2,000 topics, as a tester measured.
- Each rebuild uses one of about 240 skips of the generations' numbers, and says how many are left.
- The simulator drops its checks of topics for a shard whose newest generation is given up, which only the model covers. It excuses whatever a rebuild leaves aside.
- The simulator's nodes copy the catalogue whole. The watch and the wait before an answer are tested on real processes only.
- `import-shards` stayed at first, and was deleted for release 0.2.0. A rebuild does its job, at the price of a restart.

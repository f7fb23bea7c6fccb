# One model of a storage node's health

**Verdict.** A stream goes at the pace of its ack quorum. A seat that is far behind that quorum slows it only for a second after a whole quorum has had a queue, and never while it is silent.
**This stands.** It replaces the rules of [false-verdicts.md](false-verdicts.md). The half second after which a late node loses its seats [now grows where nodes often stall](brief-slowness.md).

    cargo test --profile soak -p sim --test late_rack --test overload --test sickness
    make drills DRILLS='silent-rack storage-crash-among-shards'

## The problem

On 40 brokers and 80 storage nodes, the loss of one zone halved the throughput, and after its return publishes waited for up to 16 s. Two seats of three were prompt throughout.
A lane counted itself *strained* if most nodes had been slow at any moment of the last 10 s and it had been held back in the last 5. Under strain it waited for every seat and blamed none.
So one pause of all disks let a dead third seat hold the lane back, and being held back renewed the strain. After 2.25 s the lane gave the seat up, and rolled to the next node of the dead rack.

That rule had cured something real. In an overload a lane waits for its busiest seat, so the others drain, and it looks just like one late seat. The two cases need opposite answers, and no single look tells them apart.

## The model

A node's *wait* is what its disk and link add to a write, beyond the least round trip to its rack. It is *silent* while it says nothing to a ping for 0.3 s, or while two nodes of its rack are.
It is *late* while its wait is four times the norm and 20 ms, where the norm is that of the prompter half, each node by its worse of now and its mean over 5 s.
A silent node gets no seat, one that stays late for 0.5 s loses its seats, and neither holds a lane back. The one excuse is a *shortage*, which begins when whole ack quorums have had queues for 0.5 s.
For 10 s after each further sighting, no node that speaks is blamed or left out. But the lane waits for such a node only during the first of those seconds. Then it goes at the quorum's pace, which is an experiment: in a true overload the quorum backs up at once.

## The rivals

All figures are from the simulator, in virtual time. *Late rack* is the longest wait of a publish while one rack of three is late, after all disks have paused for 0.4 s, over 12 seeds.
*Overload* has all disks at half of the load for 30 s, with 16 shards, over 28 seeds, or 12 where marked. The rules were tuned on those seeds, and "Wrong guesses" has the result on 56.

| Design | Silent rack | Hung disks | Disks at a tenth | Overload: seeds that fail | New generations, median and most | Seeds in which a seat misses entries |
|---|--:|--:|--:|--:|--:|--:|
| Strain, as before | 2.2 s | 10 to 16 s | 8 to 14 s | 4 | 0, 8 | 0 |
| Pace by the quorum, and by nothing else | | | | 0 | 2, 22 | **26**, up to 994 copies |
| No regime: late means four times the peers' mean wait | 6 ms | 6 ms | 7 ms | **12 of 12** | 76, 105 | 10 of 12 |
| A shortage, throughout which the lane waits for every seat | | | 7 ms | 2 | 2, 23 | 0 |
| **A shortage, with the experiment** | **6 ms** | **8 ms** | **7 ms** | **1** | 1, 24 | **0** |

The second row has today's verdicts, and differs only in its pacing. It stores a tenth more in an overload, by dropping third copies, and was refused for that.
The last two rows differ after longer trouble. When all disks hang for 2 s and one rack stays hung or thin, the longest wait is 4.4 to 9.8 s without the experiment, and 1.8 to 3.1 s with it.
The third and fourth rows are the two commits before "Let no seat outside the ack quorum hold a lane back". `K_PURE=1` gives the second row's pacing there.

What each part gains by itself, in the overload:

| Without | Seeds that fail, of 28 | Median of new generations | Seeds with missed entries |
|---|--:|--:|--:|
| Nothing | 1 | 1 | 0 |
| The mean in the norm | 7 | 22 | 25 |
| A queue from 25 ms on, and not from 50 | 2 | 4 | 1 |

Without the mean, 2 of 28 seeds with nodes that stall in turn also roll too often. Without the extra second that a node gets among slow peers, an earlier build failed 4 seeds against 1, because the busiest disk fills 0.7 s before the others.

A rack that is 70 ms away had 6 to 24 links called sick, and one publish waited 182 ms. Now none is, and the longest wait is 6 ms.

## Wrong guesses

- **That a mean would do without a regime.** We hoped that overload would raise the norm by itself. But the waits of overloaded nodes were 2 ms and 3 s at the same moment, since a node stops reading while it empties its buffer. No factor covers that.
- **That a slow sync proves a fault even in a shortage.** A saturated disk's commits grow, and took 1.4 s beside peers' 40 ms. It now counts only if most nodes have been prompt for 10 s. Asking only whether they are prompt now was not enough, as fresh seeds showed: of 56, 8 failed, 5 lost copies and the worst stored 0.76. With the memory 4 fail, 2 lose copies and the worst stores 0.99.
- **That 5 s without an answer means that a node has stopped.** Overloaded nodes read nothing for 8 s, and 3 of 28 seeds lost copies. One that speaks keeps its 10 s.
- **Comparing the seats' rates** was thought through and not built. A node that serves two lanes gives each half, and under pacing all rates are equal anyway.

## Rolls take turns

A shard confirms nothing during its swap, and all of a lane's shards used to swap at once. They now queue, and go on confirming until their turn. The cluster has 48 turns, and a lane 2 to 16. A shard without a good quorum does not queue.
A turn also waits until every node has spoken within 0.3 s or is known to be silent. A takeover pings all nodes at its claim and does not wait: it prefers those that have answered.
Pinging every node three times a second would be simpler, but grows with the square of the cluster.

## What it costs

- A late seat misses entries from 1.25 s on. `missed_copies_total` counts them, and `shards_with_holes` shows the open generations that lack a copy. The shard rolls 10 s after the seat has caught up, and repair then fills the holes.
- If only one node is too slow for its load and no other can take its seats, that counts as a fault. Its entries have two copies until it catches up.
- An overload can begin with up to 2.3 rolls for each shard, where it had up to 0.5. In 2 of 56 seeds a seat misses some entries in it, [for the reason below](#the-overloads-that-fail).
- A rack whose disks are all too slow is tried node by node, each for about half a second. No publish waits for that.
- A rack's distance is the least round trip on the open connections. If a route becomes longer for good, the rack counts as slow until its links are opened again.

## The overloads that fail

`sim --overload --first 100 --seeds 56` fails six seeds at `9eec59d1`. None loses a confirmed message. They are of three kinds, and none is mended.

| Seeds | What fails | What the replays show |
|---|---|---|
| 103, 120 | The cluster stores 0.77 and 0.73 of what its disks could carry. | In 120, and in 107 of an earlier commit, a lane left its busiest node within the first second, before it had seen a shortage. It moved to nodes that other lanes had filled, and the node that it had left stayed idle or nearly so. Placement counts seats and not load, so nothing brought it back. |
| 106, 111 | There are 37 and 43 new generations, where 32 are allowed. | They were not replayed. Both store all that can be carried. |
| 129, 155 | The seats miss 8 and 39 copies. | A node answers none of one lane's frames for 13 s, while it serves the others. After 10 s the lane takes it for stopped, and leaves it out. |

At that earlier commit, seed 124 sent 1.13 times as many bytes for each entry, where 1.1 are allowed. It had no roll, and the likely cause is the headers of the smaller frames that a narrow window allows.

With [the longer patience](brief-slowness.md), three of the 56 fail at `263bedad`, and none is of the first two kinds. In 110 and 155 the seats miss 3 and 13 copies, and 121 sends 1.11 times as many bytes for each entry. They were not replayed. The change shifts every seed, so six against three may be chance.

The first kind needs a placement that goes by load during a shortage. The third needs a storage node that reads its lanes in turn when it is far behind.

## Real processes

On a quiet EPYC at `f8822b1d`, `storage-crash-among-shards` met its limit of 25 ms in three runs of three. The longest publish took 20.9, 19.3 and 16.6 ms at the node's death, and 10.9, 8.0 and 6.4 ms at its return, beside a quiet p99 of 3.4 to 3.7.
The ordinary path costs no more. At 150,000 messages a second, that commit took 39.7, 38.6 and 38.0 µs for a message, and release 0.1.0 took 37.5, 39.8 and 39.2, in alternating runs. The other drills have not run on a quiet machine.

The figures below are single runs of a debug build, on a machine that was four to seven times oversubscribed, at 8,000 messages a second. The old build is a release build. The drills' limits cannot be judged from them.

| | Before | After |
|---|---|---|
| One rack of 18 nodes is silent, and all disks pause for 0.4 s | five stalls of 2.2 s | one of 430 ms; in the drill, 469 ms |
| A node is killed among 1,024 shards on two lanes: the longest publish, beside that of ten quiet seconds | 106 ms beside 37; 144 beside 30 | 50 ms beside 19; 106 beside 27 |
| All disks carry half of the load for 40 s | | 1.28 of the capacity, no roll, and no seat left out |
| 5% of all packets are lost for 30 s | no roll, on another day | 181 rolls of 1,024 shards, and one seat left out |

When the silent rack returned, 1,024 rolls and their repairs took the longest publish to 480 ms and the median to 40, for seven seconds. The simulator shows 7 ms there. The brokers got less CPU in those seconds than before, so we blame the machine, but have not shown that.

## New nodes take their share

Six nodes that joined eighteen took 26% of an old node's entries, and 3% where each lane keeps to one set of seats. A lane rolled only while a node had under half of its share, and with racks one seat was enough.
Raising that half would not have helped a rack's only preferred node, which has no peer to be compared with. So every shard now rolls once, from 5 s after the last join and over 26 s. New nodes then had 97% (`make drills DRILLS=storage-growth`).

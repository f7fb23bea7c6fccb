# Reconciling and repair without a master

**Verdict.** Each generation's first running holder plans its repair. There is no master. **This stands.**

## The problem

Closed generations lose copies in six ways: a hole left by a slow seat, an empty seat, an old disk, an emptied one, rot, and a node that
never returns. They must also leave a draining node, and go when they are trimmed. The first design gave all of it to one loop on each
storage node, and had an elected balancer assign the repairs.

## Who plans

| Option | Verdict |
|---|---|
| An elected balancer | Not built. It must read all of a lost node's records, and needs an election and a hand-over of its own. |
| Every node reads the lost node's index and takes what hashes to it | Not built. 80 nodes read 2,800 records each, and an empty seat is in nobody's index. |
| **Each generation's first running holder** | Chosen. It has the record already. If it dies, the next holder is the first. |

The plan is a field of the generation's record, changed by compare-and-swap. The target pulls the seat's share, surveys its own disk, and
only then swaps itself in; the old holder sees that and drops its copy. A wrong or doubled plan costs a needless copy and nothing else.
Targets are drawn at random, by free space, among the nodes on the least shared rack. Each target pulls first what has the fewest copies.

## Who is silent

Pings between the holders of a generation (not built) come to every pair of nodes. Instead each storage node keeps a lease in etcd, which
it renews only while its disk finishes maintenance tasks. Repair starts 60 s after the lease has ended, and is called off if the node returns. A node
that reaches etcd but no broker is not noticed; an operator drains it.

## When nothing is wrong

A generation that closes costs each holder one read of etcd and a look at its own index. Every 20 s a node lists its files, and reads the
records of those that no closed generation explains, which are mostly the open ones. Storage nodes have no connections to each other.
The scrub reads 16 MiB/s, once a week.

## Extra holders

A recovery's substitute may go once every seat is complete. To ask the seats would need a new message, and its answer would age. Instead
each seat's holder vouches in the record, and the last one to do so takes the extra holders out.

## The drop rule

A node drops a generation only after one linearizable read, guarded by its cluster's settings, shows a later open generation and no record
that names the node. Two additions came from thinking it through. Work on one generation is serial, or a drop that was decided before the
node became a target could run after the survey on which it took the seat. And nothing is dropped after a start until etcd has shown that
it knows every generation on the disk, or metadata from a backup could disown what repair has moved there since.

## Measured

All on one shared, busy machine with one disk, five storage nodes, and 20,000 messages a second going on.

| | Result |
|---|---|
| Limit 64 MiB/s, 2 MiB for each sync | Each survivor held 60 to 70 MB/s. 2 GB copied, and `cluster verify` found three copies of all 725,944 entries. |
| Limit 30 MB/s, 2 MiB for each sync | About 29 MB/s each; publish p50 rose from about 2.0 ms to between 2.1 and 3.8. |
| Limit 30 MB/s, 256 KiB for each sync | About 27 MB/s each; p50 between 1.9 and 2.6 ms. Kept, with a limit of 36 MiB/s. |

On an idle machine that limit gave 24.9 MB/s for each survivor, too near the 21 that are needed, and moved the publish p99 from 4.70 ms
only to 4.74. So it is now 56 MiB/s.

The p99 of the table's runs says nothing, since quiet seconds reached 50 ms. Repair only ever runs at its limit, so the limit is the dial between
its speed and the publishers' latency.

## Rounds that grow, and reads that rest by their own time

Under load a survivor copied 16 MB/s, and 42 are needed. Nine nodes in three racks lost one, so that two received, beside 3,000 messages a second. The disks were
in memory, with a shim that delays each sync. *Disturbed* means that the delay began after the node had learnt its usual sync time, as when a load arrives. Each figure is one run
on a machine that was several times oversubscribed, in MB/s for each receiver, with the limit at 58.7.

| Sync | Before | With credit and growing rounds | And with rests by read time |
|---|---|---|---|
| 2 ms; 8 ms | 47; 48 | 58; 58 | |
| 2 ms, entries of 256 bytes in 20,000 topics | 47 | 58 | |
| 25 ms | 31 | 54 | |
| 2 ms, disturbed | 21 | | 57 |
| 8 ms, disturbed | 6.4 | 7.8 | 55 |

- **Credit.** The next round was timed from the moment that the last was asked, so every late timer was lost for good. Pulls may now make up 25 ms.
- **Rounds** grow from 256 KiB to 4 MiB while pulls fall behind the limit, shrink while they wait for it, and halve when an answer takes over 250 ms. On a quick disk they stay small, which the table above chose.
- **Rests.** We guessed that the target's syncs were the limit. Under load it was the *source*: beside a disturbed journal it slept up to 20 ms before each read of 64 KiB, even one that cost the disk
  nothing. It now rests for seven times as long as the read took, and never longer than before. That also applies to consumers' catching up, which was not measured again.

The median second's publish p99 during repair was 1.0 to 1.1 times quiet in five of six runs of the new code with a steady baseline, and 1.8 times in one. The machine was too busy to tell whose that was.
Real disks and links were not tried.

Since a lane keeps to one set of seats, only two of the drill's four survivors receive anything, so it now divides by those. Two runs on a machine that was four times oversubscribed gave 28 and 31 MB/s for each, which misses the 42. No quiet machine was tried.

## The limit is 64 MiB/s

Dividing by the nodes that did receive would pass a planner that used only one. The drill now reads etcd, and divides by those that lack some of the lost node's generations. Given CPU, repair runs at its limit. But one node could take
from two sets of seats, and so got half of the work. One run each, scheduled ahead of other work:

| Limit, MiB/s | Messages a second | MB/s for each of three that can receive | Publish p99, over quiet |
|---|--:|--:|--:|
| 56 | 10,000 | 38.9 | 1.2 |
| **64** | 28,800 | 47.0 | 0.85, of a quiet p99 of 10 ms |
| 80 | 28,800 | 51.1 | 1.7 |

## A target gets work as it finishes it

Targets were drawn once, so a repair lasted as long as its slowest. Now each planner looks at its unfinished repairs four times a second. When a target has none left, the planner gives it the end of the longest queue
(`storage-engine/src/reconciler/stealing.rs`). That is an ordinary edit of the record, so no format changed. A queue of four or fewer may be under way, and is spared until the thief has waited for an eighth of the time that it worked. Such a repair [moves only once](bugs/two-targets-stole-the-last-repair.md).

| | Drawn once | The thief takes half | **It takes a part by what each has done** |
|---|--:|--:|--:|
| Simulator: nine nodes, one disk at an eighth of the limit. The time over what the quick targets need, in 7 seeds | 11 to 18 | 0.95 to 1.04 | **0.97 to 1.03** |
| Real processes: five nodes and 400 MB, one survivor syncs in 30 ms | 12 s | 5.3 s | **3.5 s** |

The real figures are single runs on a machine that was four to seven times oversubscribed, read off counters once a second, and the last two are of a debug build. Without the slow disk that repair took 1.7 s.
Among five nodes, a slow node's generation has only one other possible target, which ended with 176 MB. So 1.3 times needs more nodes. Halving was the first rule, and spent its last three seconds on six rounds of ever less work.

Three designs were thought through and not built. A *window* of repairs for each target fails in a large cluster, where 50 planners would each fill their own. A target that *declines* work by its own rate
cannot tell a slow link from a slow source. And a node that *advertises* its queue in its lease would make every other node review all its generations at each change.

    cargo test --profile soak -p sim --test repair_pace

## Young data has few sources, and that stays

On 80 nodes, a lost node with 2.9 GB was repaired at 1.9 MB/s for each survivor, from its five neighbours on [the ring](copysets.md). The goal was 42. We computed each node's loss with the shipping ring, for 80 nodes in three racks
and 40 lanes of 12 MB/s, with sources that give 50 MB/s and targets that take 67. The calculation gives the same 1.9. It has each generation's two sources share it equally, where real pulls prefer the quicker.

| The ring is shuffled every | Age of the data | On the lost node | Sources | Repair, median | MB/s for each survivor | Generations a day, with 1,024 shards |
|---|---|--:|--:|--:|--:|--:|
| **Hour, as now** | 15 minutes | 16 GB | 4 | 108 s | 1.9 | 25,000 |
| | 1 hour | 65 GB | 4 | 432 s | 1.9 | |
| | 10 hours | 648 GB | 29 | 1,080 s | 7.6 | |
| 5 minutes | 15 minutes | 16 GB | 11 | 54 s | 3.8 | 295,000 |
| | 1 hour | 65 GB | 32 | 108 s | 7.6 | |
| 25 s | 15 minutes | 16 GB | 50 | 16 s | 12.4 | 3.5 million |

So even 140 times the generations would not reach the goal, and young data is already repaired sooner than old: 3 TB take 29 minutes, because with three racks only the lost node's own rack can receive. That caps any repair at 22 MB/s for each survivor.
Moving a lane at each roll for size would not help, since at this load a shard fills a generation only every 35 minutes. Lanes that shuffled at moments of their own would also load the nodes unevenly.
An operator who prefers quick repair to few records can shorten `roll_age_seconds`.

### The racks turn by the golden ratio

Repair lasts as long as its busiest source needs, and a shuffle makes some node a neighbour two or three times by chance. So at level 2 each rack keeps its order, and turns by its own multiple of the golden ratio in each period. That needs no more generations. These are the same calculation's seconds for the median node and for the worst, as far as the sources limit them. They were not measured.

| Age of the data | Shuffled | Turned | Sources, shuffled and turned |
|---|--:|--:|--:|
| 1 hour | 432, 648 | 432, 648 | 4, 4 |
| 5 hours | 864, 1,296 | 432, 648 | 18, 20 |
| 10 hours | 1,080, 1,944 | 648, 864 | 28, 36 |
| 24 hours | 1,728, 2,808 | 1,080, 1,296 | 44, 53 |
| 46 hours, or 3 TB | 2,808, 3,456 | 1,728, 1,728 | 52, 53 |

So 3 TB would in fact have taken 47 minutes, and now take the 29 that the receiving rack allows. We had guessed 430 s for ten hours, and it is 648. A cluster without racks, or with one that is much larger than the others, still shuffles, since a node's neighbours there are in its own rack.

## Sources are read in the order of their disks

On 84 nodes a killed node was repaired at 1.0 MB/s for each survivor. The targets were idle, and each source gave only 15 to 68 MB/s. A pull asked for one ledger after another. But a node sorts only each 32 MB that it takes, and with 15,000 busy topics that leaves runs of 2 KB. So a source made a transfer, and opened a file, for every 2 KB. **The roofline** is the disk's sequential rate, since a generation's runs lie side by side in each chunk.

| Option | Verdict |
|---|---|
| Let the kernel read ahead. | Not built. The next ledger's run is near, but is wanted only after a visit to every other chunk. That takes over 100 MB of cache for each pull. |
| Ask for the same fraction of every ledger at once. | Not built. Topics are not steady, so the runs of one fraction lie in many chunks. |
| **A *scan*: the source sends the generation in its own order.** | Chosen, at level 2, for a pull that lacks three quarters of its generation. |

A place on one source's disk means nothing to another. So one source is scanned from the start and another from the end, until they meet, and a slow one only does less. The target keeps what it lacks, and asks by name for whatever is left, such as entries that were still in a source's memory. As before, only the survey afterwards says what it has (`storage-engine/src/reconciler/scans.rs`).

Twelve nodes in three racks shared one disk of an idle EPYC, beside 80 MB/s of publishes to 60,000 topics. A node with 690 MB was killed and forgotten, so that three could receive. Each row is one run.

| | Copying took, s | Its best second, MB/s | Publish p99 of each second, ms, after 4 |
|---|--:|--:|---|
| By name | 17 | 76 | 16 to 32 for eight seconds, and then 5 |
| **By scans** | 9 | 175 | 13 to 78 for nine seconds |
| By scans, with a limit of 256 MiB/s | 4 | 333 | 7 to 12 |

So the sources are no longer the limit. But **the p99 misses 1.5 times quiet in all three**. In the first two, copying was slowest while the p99 was high, so that may be the rolls after the node's death. It was not traced. In the third, publishes took seconds from about ten seconds after the repair's end, on a disturbed host, which was not traced either. `cluster verify` did not end in the time allowed, so only the simulator and the tests vouch for the copies.

Young data still has only the nodes that hold it as sources, which are eight where [lanes share nodes](syncs-by-load.md). Three racks still cap a repair at 22 MB/s for each survivor. A resting node has no publishes to protect, and could be allowed more than the limit, but that is not built. Nothing limits what a source's link gives to scans.

## A zone that returns empty

At full size a returned zone's nodes took 6 MB/s each. One machine showed the same, 7.8, while the nodes were starved of CPU. With cores of their own, the four empty nodes of a cluster of twelve took 853 MB in under 6 s, which is 36 MB/s each, in one run. Each ran at its limit while it had work. Two had little to do for the first 2 s, while etcd spent up to 2.7 cores on the plans for 2,000 small generations.

So we found no limit in repair's own pace. The run at full size had nodes of one core, in a cluster whose lanes were stalling for seconds, and it was made before targets got work as they finished it. It must be repeated. The drill is `zone-returns-empty`.

The drill `repair-beside-slow-disk` loses one node of twelve, with repair and the slow disk both slowed eightfold. In one run on a busy machine it took 10 s beside the slow disk and 15 s without, so there the disk's effect was less than the noise.

## Wrong guesses

- "The first present holder plans." A node that has just been forgotten is still present until its lease ends, so a third of its generations
  waited for that, and repair came in two waves. A holder whose copy is readable now goes first.
- "Looking through the pending generations at each step is cheap." With 27,000 generations on a node, ten times the design's, catching up after
  a start used a whole core and did 180 a second. With queues it does 650 at a fifth of a core, with eight such nodes on one disk; at that
  rate a node with 2,800 has caught up in about five seconds.

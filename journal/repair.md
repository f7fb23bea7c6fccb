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

Choosing targets by their queues would reach the limit on every node, and was not built.

## Wrong guesses

- "The first present holder plans." A node that has just been forgotten is still present until its lease ends, so a third of its generations
  waited for that, and repair came in two waves. A holder whose copy is readable now goes first.
- "Looking through the pending generations at each step is cheap." With 27,000 generations on a node, ten times the design's, catching up after
  a start used a whole core and did 180 a second. With queues it does 650 at a fifth of a core, with eight such nodes on one disk; at that
  rate a node with 2,800 has caught up in about five seconds.

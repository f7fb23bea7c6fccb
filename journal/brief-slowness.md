# How long a lane waits for a late storage node

**Verdict.** A lane's patience is half a second, and three times the longest brief lateness from which one of its seats has lately recovered, up to 8 s. It stays at half a second when so many seats have failed that a quorum waits.
The failing drill had a second cause, which had nothing to do with slowness: a lane with few shards could swing them between two nodes for ever.

    cargo test -p sim --test sickness --test late_rack

## The problem

[At full size](full-size.md#what-was-full-and-what-to-do-about-it), on hosts that withheld their cores, lanes called a node sick 11,000 times in one run, and each time rolled every shard that had a seat there.
The rule was a debt of 0.5 s of lateness. That suits a cluster in which lateness is rare. Where every node stalls now and then, the substitute is no better, and the rolls add to the load.

In the simulator, seed 1 of `FitfulNodes` made 33 generations where 32 are allowed. Its stalls are only 0.2 s long, so the new drill `JitteryNodes` stops one node after another for 0.3 to 1 s, forty times. It then stops two seats for good, which must be left within 1.5 s.

## The rule

Nobody can tell a node that has stalled for half a second from one that has died. But a lane can know how such stalls have ended of late. So it keeps the largest debt of a seat that was prompt again within 2.5 s, and forgets it over minutes (`owner/nodes/jitter.rs`).

- A node that stays dead or slow teaches the lane nothing, so among steady nodes it is left after 0.5 s, as before. A closed connection never waited at all.
- A verdict on a node that then soon recovers raises the patience from 0.5 to 2, 6.5 and 8 s. That bounds a series of needless flights.
- If more seats than a quorum can spare have been late for 0.5 s without a break, and are silent or have slow syncs beside prompt peers, they are left at once.

## The options

| Option | Why it was not chosen |
|---|---|
| A longer fixed patience | It would slow every true verdict, and some host's stalls would still be longer. |
| A budget of rolls for each lane | A lane that had spent it would stay on a truly sick node, and the verdicts would still scatter new seats and reads. |
| Never to roll for a seat outside the quorum | Entries would have two copies for as long as the node is sick. |
| Learning from every node that looks prompt again | It was built, and 5 of 16 seeds of a rack with thin disks failed. An idle thin disk looks prompt now and then, so the patience reached 8 s within three seconds, and the seats built up long queues. |

The first three were only thought through.

## The wrong guess

We took the failing seed for a flight from slow nodes. With the new patience, seed 15 still made 98 generations, and its lanes had called no node sick.
A lane spreads its seats by asking one shard in each tick to roll while a node is underused, but a shard rolls at most once a second. So three young shards were all asked, all rolled together, and all took the empty node. That left its neighbour in the rack empty, and the same happened a second later.
A lane now asks no further shard while one that could take the node has yet to roll (`lane/src/shards/seats.rs`). The drill `RestartingNodes` holds it to that.

## What each change gains

These are the new generations of 16 shards in the simulator, as the median and the most. Each drill allows 32. A change was left out by planting its bug.

| | `FitfulNodes`, 36 seeds | `JitteryNodes` |
|---|--:|--:|
| Only the new patience | 0, 98 | |
| Only the mended swing | 7, 31 | 136, 202, over 12 seeds |
| **Both** | **0, 15**, and otherwise 3 at most | **11, 19**, over 36 seeds |

What remains in `JitteryNodes` is about one flight, at the first stall. Twelve seeds each of a silent rack, a hung one, one at 60% of its load, two slow disks and all disks slow pass as well, and 24 of a rack at a tenth.

## A drill whose disks did not get well

After that mend, seed 0 of the late rack with thin disks failed, with the old patience too. The simulator fixes the end of a write when it begins. Two lanes had fled to one thin node, and its next flush wrote their entries and those of the healthy seconds before. That began at 12.5 s and lasted until 41.2, although the drill had declared the disk well at 23.7 and gives it 20 s to catch up.
The drill now ends such writes when it lifts the limit. Its limits, load and seeds are as they were, its planted bug is still caught, and a reviewer found it as strict.

## What it costs

- The first long stall in a calm cluster still moves the shards that sit on that node.
- Among jittery nodes, a third seat that has truly failed keeps its place for up to 8 s, or 4 s if it is silent. Entries of that time have two copies until the roll and its repair.
- A seat that has missed entries still causes one roll, 10 s after it has caught up.

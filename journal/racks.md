# Racks as a rule

**Verdict.** With three racks or more, a rack has fewer seats of a write set than an ack quorum, and a seat stays empty otherwise. Repair restores the spread, and waits longer for a rack than for a node. **This stands.**

## The problem

Placement ranked health above racks, and nothing undid that. After one routine restart, [one rack alone confirmed messages](bugs/one-rack-confirmed-alone.md). And repair filled any node that had a free byte,
so a lost zone took the other two from 70% full to stopped.

## One number gives both halves of the promise

No receipt rests on a rack that has at most Qa − 1 seats of each write set. The other seats are then at least Qw − Qa + 1, which is the veto quorum, and an empty seat counts as sure. So the same limit lets every recovery decide without that rack.

| Option | Verdict |
|---|---|
| Confirm only on acks from two racks, wherever the seats are | Not built. It adds work to every confirmation, and a recovery would still wait for a rack with two seats. |
| Keep the placement, and roll when the rack returns | Not enough: one rack confirms alone for as long as the other is away. It is what a cluster of two racks gets. |
| **Limit the seats** | Chosen. Publishes, recovery's decision and the model are untouched. While a rack is away, a publish waits for both of the other two. |

Two paths lay outside placement. A recovery copied a lone entry to any second node, and a resend then got its receipt; it now needs a second rack. And a restarted seat whose node was full never caused a roll, although it is never sure again.

**Wide generations.** Choosing seat by seat can end in a corner, such as `c d a b` with only `a` and `b` left. So the nodes are chosen first, at most ⌊E/Qw⌋ of a rack for each seat that it may have in a write set, and then dealt round the ring
(`owner/seating.rs`). What cannot be spread gets fewer seats, so a cluster that was made with five seats in three racks runs on with three. Only `cluster init` refuses it.

## Which racks count

Those of the active nodes, running or not. If only running ones counted, the limit would vanish just when it is needed. If draining ones counted, a rack's last node could never leave; so `storage drain` asks first.

A node that names no rack may be in any.

| Option | Verdict |
|---|---|
| It is a rack of its own | One forgotten line of settings would break the promise in silence. |
| All such nodes are one rack, or get no seats | While a cluster is labelled node by node, the first three would take most or all of its writes. |
| It refuses to start | The outcome would depend on the order of starts. |
| **It gets no seats once half of the nodes are labelled** | Chosen. The load on the others at most doubles. |

## Repair

A closed generation with two seats in a rack has lost nothing, so repair has a goal and no limit: the most racks in the worst write set, and then in all. It moves one seat at a time, behind all that lacks a copy.
`cluster verify` and the metric ask whether one move could help, so five seats in three racks count as well spread.

For an absent rack it waits 30 times as long as for a node, since all that it copies must be copied back. Never to copy would leave two copies for as long as nobody looks. A holder that is replaced from a crowded rack is not released,
because its copy may be the last outside one rack. It offers that copy when it returns.

**Room.** A node takes other nodes' seats only while a tenth of its room is free beyond the reserve. The tenth is of what it holds and could hold, so another program's files do not stop repair.
An empty seat that was due to it, and its own seats on a new disk, are exempt: otherwise a restart at 91% would never catch up. A limit relative to the other holders was rejected, since nodes that fill together would follow each other down.

| Case, with disks over two thirds full | Copied | Full nodes |
|---|---|---|
| One zone of three dies | 0 | 0 |
| The same, and repair has given the zone up | 254 MB | 0 |
| One of four dies | 467 MB | 0 |

## Brokers

The owner's own rack comes last in the order of succession, unless it has most of the brokers. To skip only the successors that are known to be dead was rejected: a broker hears only of the few shards that it watches.
The price is that a lone failure sends nothing to the rack's other brokers, until the balancer does. Reads and pulls prefer their own rack, so a drain is now fed by the draining node alone.

## What is left

- A lane's stretch of [the ring](copysets.md) may hold one node of one rack and two of another. With two lanes and nine nodes, two nodes got 30% more than the mean.
- A rack that returns after repair has given it up copies everything again, although it still has most of it.

With five seats over racks of seven, one, one and one nodes, a drain of a lone node never ended (seed 57115700023754 with restores, at `1e993768`). Its seat could go only where a write set would lie in one rack, and repair moves one seat at a time.
The command now refuses to drain a rack's last node unless the others have room for a whole generation.
That does not cover a rack of two whose nodes both have a seat in a wider generation than the racks now allow (seed 89479800016747, at `42b728f3`). There a neighbour's seat now moves first, while the draining node still covers its write sets, and that neighbour then takes the drained seat.
That always suffices for five seats. With six or more, a seat can need two such moves or more nodes than there are, and [the command refuses that drain](bugs/a-wide-drain-waited-for-good.md).

# Joins and polls in a large cluster

**Verdict.** The first members of each rack witness a join, and the others only if it stays undone. Only members keep the catalogue, and they learn of that from their watch. A broker polls a storage node on one connection, and hears of no disk's mark. **This stands.**

**The problem.** One join among 96 storage nodes made etcd send 22 MB, and founding 240 made it send 3 GB. Two clusters of 360 nodes could not create a feed, because brokers that had lost etcd opened 8,000 connections a second to the storage nodes.

## What was quadratic, or worse

| Cause | Change | Gain, among 96 nodes |
|---|---|---|
| Every node read [the roll](roll-call.md) at each join. | Qa members of each rack do. Each later one has a turn 250 ms after the last, and takes it only if its watch still shows work. | A join: from 11.9 MB to 1.1 |
| Every node read the roll every ten seconds, to see whether it keeps the catalogue. | It goes by its watch, and asks etcd only when that says something new. | Ten idle seconds: from 2.07 MB to 0.04 |
| At a founding every node took itself for a keeper, and heard all the others' notes. | Only members keep a copy. | None that we could measure |
| Each new node tried to pledge all the others. | It pledges only itself. | None that we could measure |
| Until there were two members, every signature rewrote the roll call, and so made all other edits lose. | Only a join does. | A founding: from between 80 and 340 MB to 39 |

The third and fourth were guesses at why a founding took so long, and both were wrong. Counting etcd's writes by key showed the cause at once: the roll call had been written 164 times.

Qa witnesses are all that [the roll call's rules](roll-call.md) ever counted on, since any other node may be down. Every node still notes all the others when it starts, at each roll call, and when a node is declared lost, so the knowledge does not leave with a witness.

| Storage nodes; one run each, a debug build, a busy machine | 24 | 48 | 96 | 240 |
|---|--:|--:|--:|--:|
| One more joins: MB that etcd sends | 0.47 | 0.73 | 1.1 | |
| A founding: seconds; MB | | 2.6; 8 | 5.0; 39 | 15; 275 |

The aim for a join among 96 was 1 MB. A founding still grows with the square, since every node learns of every other: by calculation 670 nodes make etcd send 2 GB.

## Polls

A broker now has one connection to each node that it polls, with one question on it at a time (`broker/src/seat_lines.rs`). A question outlives its poll by up to three seconds, so a slow node is asked less often and is not dialled again.
We preferred that to a pause that doubles, which would also have delayed the lease once the nodes answer again. A broker without a shard still asks every node each second while etcd is away. The 360 nodes were not tried again.

## 1,000 nodes

`scripts/growth squares 30 100 330` founds a cluster of processes, makes a feed, and loads it lightly. It ran once for each build, on a quiet machine of 32 cores, with 8 for etcd. "Before" is `fa63f1e8`, and the other build has the first four changes below, but not the last.

| Brokers and storage nodes | 30 and 60 | 100 and 200 | 330 and 670 |
|---|--:|--:|--:|
| The storage nodes start, s: before; then | 3.6; 3.1 | 4.1; 4.3 | 16.8; 14.7 |
| etcd sends for that, MB | 14; 12 | 145; 118 | 1,841; 1,314 |
| The brokers start, s | 2.7; 2.7 | 4.2; 3.5 | 19.3; 13.1 |
| A feed and its topics are made, s | 1.3; 1.7 | 5.7; 4.9 | **not in 120, with either** |
| Connections in 20 s of load | 5,609; 2,177 | 59,996; 6,587 | |
| etcd sends in those 20 s, MB | 11; 11 | 59; 71 | |

So 1,000 nodes are founded in 28 s, but **they carried no load on that machine**. At what 300 nodes cost, 1,000 need 25 cores, and they had 24. The feed failed alike with 1,980 and 8,250 shards. We blamed the lack of cores, and then the mirror. But with that mended, [1,011 nodes on separate machines](full-size.md) carried no load either, because every lane dials and pings every storage node. That is a square that we had read past. [The pings are now bounded](a-lanes-circle.md).

| What grew with the square | Change | Gain by itself |
|---|---|---|
| Every broker asked every node for [its clock](agreed-time.md), every 10 s. | It asks 32. | The connections above |
| A joining node read the roll after each of its own edits, at each news of its own record, and twice when it had nothing to sign. | It does none of those. | The MB of the storage nodes' start |
| Each broker listed all brokers every 5 s to find the keeper of restore points, read the roll for each sweep of the bucket, and read every shard at its start. | It reads one record. | A broker's restart among 300 nodes: from 3.0 MB to 0.7. The rest needs a bucket, and was not measured. |
| Each lane told every broker of its busiest topics every 10 s. | Beyond 50 lanes it does so less often. | Not measured |
| **Each broker's mirror of the schemas heard of every disk's mark, and of every shard's record a second time.** | See below. | Among 90 nodes, 20 s of load: from 11 MB to 4.1. Making the feed: from 14.6 to 6.2. |

We had found the first four by reading the code, and expected the last row of the first table to be flat afterwards. It was not, and that led to the largest. The mirror needs feeds, schemas and roll calls in order, so it watched the one range of keys that has them all. By the alphabet that takes in `live/`, `load/` and `mark/`. Every busy disk raises its mark each second, which makes 220,000 events a second among 1,000 nodes.

| Option | Verdict |
|---|---|
| One watch for each prefix, merged by revision | Not built. It needs etcd to say on request how far a quiet watch has got, and we did not want a schema's number to rest on that in every release from 3.4 on. |
| Move the marks out of the range | Not built. They guard against old disks, and the shards' records would still come twice. |
| Repeat each write of a feed or of the roll call beside the schemas | Built in `d4345ef8`, and **taken out again**. It wrote its new key before `cluster finalize`, which the simulator refuses. It can return once the store itself adds that write, and only when the level's key exists. So the wide watch stays, and the figures with the echo are not today's. |

A feed's declaration also failed if any one of its shards changed hands meanwhile. It now asks that shard's next owner.

What still grows with the square:

- The links and pings, which come first.
- Every node learns of every other once, and a broker asks all for their clocks at its start. That is the founding above.
- Every broker hears of every roll. At the fleet's 23 rolls a second, that is by calculation 3 MB/s from etcd for 330 brokers. Only a shard's three successors need its seats, but the others would need a second record that names only the owner.
- A storage node reads every shard's record twice at its start.

## Shards

330 brokers of two threads would have one or two of the 1,024 [shards](shards.md) for each thread. A higher default for all would cost small clusters CPU, and give each feed that many partitions. So `cluster init` chooses the power of two that gives each thread six or more, which is 4,096 there.
That number is a judgement. Its cost is known: making a feed writes each shard's record twice, and every broker hears both. With 4,096 shards and 330 brokers that is 2.7 million events, so more shards than six for each thread are not free. Shards cannot split, and `ledgerline meta` alone does not know how many brokers will come, so its default stays.

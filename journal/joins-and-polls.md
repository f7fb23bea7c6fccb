# Joins and polls in a large cluster

**Verdict.** The first members of each rack witness a join, and the others only if it stays undone. Only members keep the catalogue, and they learn of that from their watch. A broker polls a storage node on one connection. **This stands.**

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

## Shards

330 brokers of two threads would have one or two of the 1,024 [shards](shards.md) for each thread. A higher default for all would cost small clusters CPU, and give each feed that many partitions. So `cluster init` chooses the power of two that gives each thread six or more, which is 4,096 there.
That number is a judgement, and was not measured. Shards cannot split, and `ledgerline meta` alone does not know how many brokers will come, so its default stays.

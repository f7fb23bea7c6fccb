# Syncs are still paid for by the node

**Verdict.** Storage costs one sync for each beat on every node that has a seat, whatever the load. Writing to fewer nodes at a time saved 38% of its CPU in a trial. **That is not built**, because it costs repair and headroom in ways that have not been measured.
The aim of 0.3 cores for 1,000 messages a second is **missed**, and cannot be met without adding latency.

## A large cluster

At full size, storage took 12.2 cores at 300,000 messages a second and 12.9 at three million. The trial has the same two nodes for each lane: eight lanes, 80,000 messages a second and no consumers, on twelve cores of a busy machine. The runs alternated.

| Storage nodes | Syncs a second, each | Storage, cores | Brokers, cores | Publish p50, ms |
|---|--:|--:|--:|--:|
| 16 | 830 | 2.69, 2.85 | 1.85, 1.94 | 2.3, 2.5 |
| 6 | 855 | 1.71, 1.70 | 1.71, 1.80 | 2.0, 2.2 |

A node that hears four lanes syncs no more often than one that hears two, since they share a beat. So to give each node just one lane would save at most the fifth that lies above 667 a second. Only fewer nodes save more.

**The design that follows** is for a lane to take its seats from half of [the ring](copysets.md) while its own bytes a second, times the number of lanes, would give each such node under about 32 MB/s. Lanes need not agree, since a busy one spreads over the whole ring.
The ring is laid out anew every hour, so the disks still fill evenly over a day. With 40 lanes on 40 of 80 nodes, each lane also gets one set of seats. By calculation that saves 5.5 of the 41 cores.

It has four costs, which need a drill each:

- A node has data of half as many hours, so its repair has fewer sources.
- A burst lands on half of the disks, until each lane has rolled its shards, at one a second.
- A node's failure touches twice as many lanes, or none.
- A new node no longer gets its share within a minute.

## A small cluster

Five storage nodes, three brokers and one member of etcd, on a busy machine:

| Cores | Storage | Brokers | etcd | All |
|---|--:|--:|--:|--:|
| Idle | 0.04 | 0.05 | 0.05 | 0.13 |
| 1,000 a second, without consumers | 0.22 | 0.15 | 0.04 | 0.41 |
| ...with three subscriptions | 0.36 | 0.28 | 0.05 | 0.68 |

**The roofline.** At this rate each message is alone in its frame, and a lane's next one is 6 ms away. Its three syncs take [52 µs each](one-sync-a-beat.md), and its eleven packets about 14 each by a profile, with their wake-ups. With the idle cost that is 0.44 cores before any ack, and before any work of our own.

| Option | Why not |
|---|---|
| Let messages wait for each other. | To halve the syncs, each would wait about 3 ms, where the median is now 0.8. |
| Send the third copy later, several at a time. | It saves under a third of the syncs. But a receipt then waits for the slower of two disks, and not for the second of three, and one stalled disk shows at once. |
| Have the state ledger's timed commits ride with the next message. | They are about a tenth of the frames. The other commits have a receipt waiting. |

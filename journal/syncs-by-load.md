# Syncs are paid for by the load

**Verdict.** Busy lanes add up their loads, and share as few storage nodes as take 48 MiB/s each. The others rest until the next hour. On 18 nodes that halved storage's CPU and lowered the median. **It stands**, and is of level 2.
The aim of 0.3 cores for 1,000 messages a second is **missed**, and cannot be met without adding latency.

    cargo test -p ledger --lib -- consolidation shared_set
    cargo test -p sim --test sharing

## The problem

At full size, storage took 12.2 cores at 300,000 messages a second and 12.9 at three million. The trial has the same two nodes for each lane: eight lanes, 80,000 messages a second and no consumers, on twelve cores of a busy machine. The runs alternated.

| Storage nodes | Syncs a second, each | Storage, cores | Brokers, cores | Publish p50, ms |
|---|--:|--:|--:|--:|
| 16 | 830 | 2.69, 2.85 | 1.85, 1.94 | 2.3, 2.5 |
| 6 | 855 | 1.71, 1.70 | 1.71, 1.80 | 2.0, 2.2 |

A node that hears four lanes syncs no more often than one that hears two, since they share a beat. So to give each node just one lane would save at most the fifth that lies above 667 a second. Only fewer nodes save more.

**The roofline** is therefore the least number of nodes that can take the bytes. Harbormesh's 1.5 million messages are 1.5 to 1.7 GB/s in three copies. A small cloud disk writes 125 MiB/s, and small entries are written twice, so that is 30 to 35 nodes.

## Options

None of the first three was built.

| Option | Verdict |
|---|---|
| Each lane goes by its own rate, and takes half of the ring or all of it. | It needs no message, but lanes differ by a fifth or more. Near the threshold a quarter of them would wake half of the resting nodes. |
| Each node reports what it takes, and lanes add that up. | Idle nodes are asked only every 4 s, so a shard that moves is counted twice, and by each lane differently. |
| A lane widens only when its seats have queues. | By then the gate is broken. It is kept as the last resort. |
| **Each lane tells the nodes its rate, and hears the sum and the hour's peak.** | Chosen. It is one small request beside a ping, once in 5 s for each node. |

## The design

- **The width** is the number of nodes for each seat. It follows the highest sum that any lane has heard in this hour, so it only rises within an hour, and a load that wavers moves nothing back and forth (`ledger/src/owner/consolidation.rs`).
- **A lane starts on the whole ring**, and shares once the lanes have been busy for 30 s. So a burst after a quiet time meets every disk. At least a third of the nodes is always used.
- **The racks are dealt into one column for each seat** (`shared_set.rs`). A lane takes one node from the head of each, so it always has one stream. On the ring it had that only where the numbers happened to fit, which 40 lanes on 80 nodes did not.
- **Lanes that share a node have different partners.** With four lanes each, a node's young data has eight sources for its repair, where it had four.
- **A lane leaves** for the rest of the hour after a shortage of 3 s, or when one of its nodes has room for under five minutes.
- **Shards move as they do when a node joins**: each once, within 30 s.
- **A lane keeps its rank** until a quarter of the lanes have come or gone. Otherwise a broker's death would move every shard of the lanes behind it.
- **A substitute is another shared node**, and the lane stays on it for a minute. At full size some lane avoids a node every second or two. With resting nodes as substitutes, about 20 more would have been awake at any time, by calculation.

## What it gained

18 nodes in three racks, eight lanes and 120,000 messages a second with three subscriptions, on an idle EPYC with one disk. It is one run, which gathers on six nodes between its seconds 40 and 70.

| | Storage, cores | Brokers, cores | Publish p50, ms | p99 | p99.9 |
|---|--:|--:|--:|--:|--:|
| On all 18 nodes | 2.9 | 2.9 | 2.64 | 4.2 | 7.6 |
| While the shards move | 3.3 | 3.1 | 2.61 | 4.3 | 6.9 |
| On six | 1.35 | 2.4 | 2.24 | 4.9 | **69** |

All 10.8 million entries had three copies. The last figure is one stall of 0.11 s, which was not traced. Another run on that machine, without any sharing, had a sync of 0.1 s.

## What it costs

- A node's death touches more lanes, or none. The simulator's drill kills a shared node, and no publish waits 0.1 s.
- Disks fill less evenly. Over two days they differ by up to 15% with three racks, and 25% with four.
- A node that joins a busy cluster is used first until the hour ends. Only the lanes that saw it join know that, so a broker that starts in that hour may wake a few more nodes.
- A sudden rise of the load meets a third of the disks for 5 to 10 s, and the shards then take up to 30 s to move.

## Wrong guesses

- "A lane can tell by itself whether it is busy." The quiet lanes of the simulator's drill then stayed on the ring, and kept most nodes awake. They now go by the mean of all lanes.
- "All racks can turn by the same step." The same nodes then always rested together, and one had the same partner in 15 hours of 46.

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

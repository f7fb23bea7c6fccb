# Copysets, against seats drawn freely

**Verdict.** Each lane opens its generations on a short stretch of a ring of nodes, so that its frames and their syncs are full. **This stands**, but where it can a lane now takes just [one set of seats](stream.md#one-set-of-seats).

**The problem.** A lane sends a frame to every node that holds a seat of a shard that it has just written. A frame costs a packet each way, a
wake-up, and often a sync; an entry costs a microsecond. With seats drawn freely, a lane of the target cluster writes to about 50 of its 80 nodes, and
most frames hold one entry.

**Both were built.** Free seats, least used first, were the design until commit `24c390a`; its parent has them. Now the nodes lie round a ring, and each lane
opens its generations on one stretch of it, about four nodes (`ledger/src/owner/copyset.rs`). For the runs below, free seats were today's code with every
lane's stretch widened to the whole ring.

100,000 messages a second, 3 brokers of 2 lanes, 8 server cores, alternating, while another cluster used the other half of the machine:

| Storage nodes | Seats | µs for each message: broker, storage | Publish p50 (ms) | p99 (ms) |
|---|---|---|---|---|
| 5 | free | 36.8, 17.9 | 6.4 | 14.4 |
| 5 | copysets | 36.1, 17.6 | 6.1 | 14.3 |
| 12 | free | 36.7, 22.1 and 36.8, 22.2 | 6.9 and 6.9 | 17.8 and 16.8 |
| 12 | **copysets** | 34.1, 19.0 and 34.3, 18.9 | 5.3 and 5.3 | 13.2 and 13.4 |

With five nodes a copyset is nearly all of them, and nothing changes. With twelve, copysets save a tenth of the CPU and a fifth of the latency, and the gap
grows with the cluster. A lane also waits for the slowest of fewer disks.

**What they cost.** A lost node can be repaired only from the nodes that it shared generations with. With fixed copysets that would be six or so, and 3 TB in 30
minutes would ask 280 MB/s of each. So the ring is shuffled every hour: at any moment a lane writes to few nodes, and over two days' data a node has had most
others as neighbours. A cluster's first hour of data has few sources, but is small. A dead node keeps its place on the ring, so that its lanes' new seats
go to [one substitute for each lane](scale.md#full-size) and not onto its neighbours.

Following the shuffle had a cost that we did not foresee: every lane rolled at once. [Growth](growth.md) has the figures and the fix.

## Failover, catch-up and repair

Twelve storage nodes with half a gigabyte of messages, on a busy shared machine. Two alternating runs of each:

| | Free seats | Copysets |
|---|---|---|
| Worst topic's stall when a broker is killed | 0.30 s, 0.26 s | 0.32 s, 0.16 s |
| A subscription reads the 500 MB | 2.3 s, 3.3 s | 2.4 s, 2.2 s |
| A forgotten node's 120 to 160 MB are copied | 1.1 s, 1.6 s | 1.2 s, 1.4 s |

No difference shows. This is too little data to show a shortage of sources for repair; that part rests on the reasoning above, and on a test that a node of 80 has more
than 55 neighbours within two days. **Copysets stay.**

A later trial on separate machines did show that shortage. In a young cluster of ten nodes, whose ring had not yet been shuffled, two
neighbours served 57 to 70% of repair's reads and two nodes served none. On 40 nodes with a shuffled ring the 39 sources were even, and repair
was held back by its own window instead. So the reasoning holds only once the ring has been shuffled a few times.

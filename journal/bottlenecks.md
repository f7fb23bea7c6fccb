# Where a message's time goes

**Verdict.** Within the gate nearly every message is a packet in and a packet out, and the kernel takes most of its time. The goal of ten times Pulsar was missed. **This is a record** of the first version.

The goal was ten times Pulsar's highest rate on 8 cores, within the gate. Pulsar sustains about 40,000 messages a second there, so that is 400,000, or 20 µs a
message with no core ever idle. We carry that rate, but not within the gate. [The benchmarks](measurements.md#speed) have the result. This is why.

## The profile

At 250,000 messages a second with turns 1 ms apart, on an otherwise idle machine: 28.3 µs a message, of which brokers take 20.2 and storage 7.6.

| Brokers | Share | µs |
|---|---|---|
| `send`. On loopback this includes the receiver's side of TCP, which is over half of it | 42% | 8.5 |
| `recv` and `epoll` | 16% | 3.3 |
| Our own code and its copies. No function has more than 2.4% | 39% | 7.9 |

| Storage, for three copies | Share | µs |
|---|---|---|
| The thread that takes appends and syncs the journal | 71% | 5.4 |
| Writing and syncing 600 generations' files on each node | 29% | 2.2 |

**The kernel alone takes 16 µs.** If our code cost nothing, 400,000 a second would keep the cores 80% busy, which is where the gate is lost.

**Packets cannot be shared within the gate.** A producer's socket gets a message every 6 ms at this rate, and its receipt is due within 10. So nearly every message is
one packet in and one out. Under overload turns grow long and packets fill: a broker's cost falls from 40 µs at 100,000 a second to 13 at 400,000. That is why the
cluster does not collapse, and why the p99 is then 65 to 150 ms.

**Our own code waits for memory.** The same path costs 3.4 µs a message on one hot topic, kernel included. With 3,750 topics, an average topic's state has left the cache
by the time of its next message. The profile is flat, and its top lines are each the first touch of a shard, a topic or a subscription.

## What was tried, in order

| Bottleneck | Change | Result |
|---|---|---|
| A frame to most nodes in every turn | [Copysets](copysets.md) | 10% less CPU with 12 nodes; nothing with 5 |
| Thousands of syncs a second | [A least time between syncs, and no thread for the journal](sync-timing.md) | a third of the cost at a moderate rate |
| A packet for each delivery | [Deliveries gather](pacing.md) | kept |
| A page fault for every page of a generation's file | Drop synced pages from the cache | 0.8 µs |
| Hundreds of heartbeats in one turn | Spread them over several | kept; its figures were not recorded |
| A packet for each receipt | [Long turns, seen through](pacing.md) | 7% less CPU but 2 ms more latency, so used at moderate loads only |
| A tree insert and a reference count for each delivery | A queue of lent entries, a borrowed entry, an inline consumer | too small to tell from the noise; they were 4% of the profile |

## Wrong guesses

One run each, beside runs of the unchanged code on the same machine. None moved the p99 by more than those differed among themselves.

| Guess | Tried | Found |
|---|---|---|
| Threads lose their caches by moving | Pin each lane to a core, and storage to the other two | 22.3 µs in brokers against 24.3, and a p99 of 17 ms against 18 |
| Storage waits for a core behind the lanes | Short time slices, or real-time priority, for the journal's thread; idle priority for flushes | p99 at 150,000 a second of 16.3, 21.6 and 17.4 ms, against 15.2 to 16.6 |
| Faults on huge pages stall the lanes | No huge pages; or no memory given back | the same CPU and p99. Without huge pages, a quarter less memory |
| The compiler leaves a tenth on the table | Fat LTO, one code unit | 2%, for a build that takes over twice as long. Not kept |
| 1,024 shards on three brokers spread the work too thin | 96 shards, which is Harbormesh's number for each broker | 5% in brokers and 27% in storage, but a worse p99: 27 ms against 18 |
| More lanes make shorter turns | 3 for each broker; or 1 | 3: the same. 1: 10 µs a message, but saturated at 300,000 a second |
| The generator is late | 25 threads for 10 | no change |

## What is left to try

- Prefetching. A turn knows hundreds of shards and topics that it is about to visit, and today waits for each in turn. This aims at our own 8 µs.
- A real network. There a broker does not pay for its clients' side of TCP, but does for its own. It is not clear which way the sum moves.
- Reading consumers' sockets less often than producers'. Acks are in no hurry, and by our estimate are a quarter of the reads.

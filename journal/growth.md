# What grows faster than the cluster

**Verdict.** Up to 1,000 nodes, what a node costs does not grow with the cluster. Every broker's watch of every shard is what breaks next. **This stands.**

## The problem

Everything had been measured on a dozen nodes. Harbormesh has 120, and the design should hold at 1,000. So `scripts/growth` runs whole
clusters of rising size on one machine, with the same light load for each node. Whatever a node then costs more is work that grows with
the cluster. The figures are in [the measurements](measurements.md#growth).

## Work that grew

Found by reading the code with 670 nodes and 8,250 shards in mind, and then in profiles.

| What | At 1,000 nodes it would be | Now |
|---|---|---|
| Each turn of a lane looked at every storage node, twice | 1,340 looks, a thousand times a second | A list of the nodes that were written to |
| Each tick looked at every shard, and for each counted the connected nodes | 22 million steps a second | Two small sets, kept up as records change |
| Every lane pinged every node each 2 s | 110,000 pings a second | Links in use as before; the others ten a second for each lane |
| Any node's restart redialled every node that was down | 220,000 calls from each lane after a power cut | Only that node |
| Each node read its own listing back every 2 s, and probed etcd | 3,000 requests a second | 870 |
| A restarted node read every shard's record every 4 s until it had caught up | 400 MB/s from etcd | Once, at a random moment; then only the shards that it waits for |
| Every lane rolled its shards at the same moment to follow its copyset | 1,300 rolls a second, each told to 330 brokers | 100 a second in all |
| A shard larger than a broker's share kept the balancer triggered | Moves at every 10% of noise | Its broker is left out of the sums |

The balancer's own time was no problem: 1.1 ms to plan 209 moves among 330 brokers.

We kept a link from every lane to every node. Opening links on demand (not built) would put a handshake into each takeover, and a
successor must listen to about 200 nodes anyway. At 1,000 nodes the links and the shards' records cost a broker 9 MB more. Rare pings are slow to show a dead rack, so a
lane pings everything once when a node that it uses falls silent.

## What broke

Both failures needed a burst to start them, and then kept themselves going. Neither showed at 120 nodes. The burst was the first use of
8,250 shards: two writes each, which 330 brokers watch, so five million events.

**etcd never recovered.** Answers took longer than our 750 ms timeout. Each client then moved to the next member, which broke its watches,
and each watch started again from a snapshot of 10,000 records. Those timed out too, though etcd still did the work. After 90 s a third of the
shards had opened, nearly every lease had expired, and one member had sent 2.9 GB. Three changes ended it:

- A watch resumes from its last revision. Only a compacted history needs a snapshot, and those are spread over time.
- A member that is slow but still talks is kept, and the timeout grows instead.
- Long lists have a queue of their own and 20 s.

**Then the brokers deposed each other.** A claimer cannot speak to the seats until it hears that its claim has applied. Once etcd took
over 2 s, the seats reported silence and the next successor claimed, which made etcd slower. We counted 3,696 false takeovers in 20 s, and on 32
cores three runs of three had not settled after 200 s.

| Option | Verdict |
|---|---|
| More patience always | Not built. A frozen broker must be replaced within 3 s. |
| Let claimers talk to the seats before the claim is known | Not built. It misses the seats of the next generation, and shards that have none. |
| **Allow a new record six times the slowest recent answer** | Chosen. It is a few milliseconds when etcd is well, and never delays acting on a closed connection. |

At the same time we gave etcd cores of its own in the measurement, since among a thousand processes it had been starved. With both, no
takeover was false. We did not measure the two apart.

## Wrong guesses

- *Snapshots are simpler than resuming, and cost little.* True of one broker. But watches break together, and mostly when etcd is busy.
- *A timeout means that the member is dead.* Under load it mostly means that every member is slow.
- *etcd's load is in its bytes.* When quiet, half of its time is in the kernel, mostly waking threads. Fewer requests helped; smaller ones would not.

## What breaks at 10,000 nodes

By arithmetic, in this order.

1. **Every broker watches every shard.** A start of 82,500 shards under 3,300 brokers is 540 million events, and even the hourly rolls are
   75,000 a second. Only a shard's successors need its seats; the others need only its owner, and could ask for it.
2. **Every lane links to every node**: 6,700 sockets a lane, so three lanes pass 20,000 open files.
3. **Every storage node watches every other**, and reads every shard's record at its start.

All three go away if a cluster is cut into cells of a thousand nodes, each with its own etcd.

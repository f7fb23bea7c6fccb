# A fixed number of shards

**Verdict.** Topics are hashed into a number of shards that is fixed when the cluster is created. **This stands.**

This was decided before any code existed, and written down afterwards. Only the number was ever varied; the other designs were
rejected by reasoning.

## The problem

A takeover should cost by the group and not by the topic ([generations](generations.md)). So topics need groups, and every broker must be
able to find a topic's group without asking anyone.

## Options

| Option | Verdict |
|---|---|
| A table in etcd that assigns each topic | It could keep a region's topics together. But every broker would hold and watch a record for each of 400,000 topics. |
| Ranges of a hash that split as they grow, like Pulsar's bundles | There a split is cheap, because each topic has its own ledgers. Here a shard's topics share generations and a state ledger, so a split would be a second protocol beside recovery. |
| **A hash of the name, modulo a number that is fixed when the cluster is created** | Chosen. It needs no state, and a message ID can name its shard. |

## The number

The default is 1,024. At Harbormesh that is 25 shards for each broker and 50 topics in each shard. A dead broker's load then spreads over
25 survivors, and the balancer has pieces small enough to even loads out.

| Shards on three brokers | Against 1,024 | Measured in |
|---|---|---|
| 96 | 5% less CPU in brokers and 27% less in storage, but a p99 of 27 ms against 18 | [Bottlenecks](bottlenecks.md) |
| 24, with shared commits | 10 to 25% less CPU, and 1.35 appends for each message against 3.7 to 7.2 | [The yardstick](../tools/yardstick) |

With 330 brokers we used 8,250, since 1,024 would leave each only three.

## Wrong guesses

- *An idle or quiet shard costs nearly nothing.* Heartbeats, commits of acks and files are all for each shard. So the right number
  depends on the size of the cluster, and yet an operator must choose it for life. That is still so.
- *Nobody would change the hash by accident.* No test would have noticed, and every topic would have been stranded. It has
  [golden values](stored-formats.md) now.

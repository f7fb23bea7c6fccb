# Storage nodes are the witnesses, and every move is a claim

**Verdict.** A shard's seats witness its owner's death, and every move is a claim in etcd. Leases are only the fallback. **This stands.**

## The problem

Most of a failover's stall is the time to notice. etcd's shortest lease is 2 s by default, and takes 4.5 s to expire if its leader
dies too. The target from kill to new generation is 250 ms.

## Options

| Option | Verdict |
|---|---|
| Leases alone | Too slow, by the figures above. Kept as the fallback, at 10 s, for when there are no witnesses. |
| Heartbeats between brokers | Not built. They miss a hung thread, and an owner that can reach its peers but not its storage. |
| **Ask the seats** | Chosen. They see the one thing that matters: whether the owner's appends arrive. |

A killed process closes its sockets, so the seats know within a millisecond. A frozen one was claimed after 2 s of silence, [and now after 0.7](gauge.md#silence).

How the successors hear of it:

| Option | Messages when nothing is wrong, at 40 brokers and 80 nodes | Verdict |
|---|---|---|
| Every broker polls every node four times a second | 12,800 a second | Not built. Grows with the square of the cluster, and adds up to 250 ms. |
| Nodes broadcast suspicions | 0 | Not built. A node that has restarted knows nothing of a dead owner's shards, and so would never speak. |
| **The first three successors tell the seats what they watch** | 0 | Chosen. A watch also starts the clock on a node that has never heard from the owner. |

## One mechanism for everything else

A planned move could have its own protocol: drain, close, hand over. We have none. The balancer publishes a wish, and the *target
claims the shard* just as it would from a dead owner. On SIGTERM a broker marks itself as leaving, and its successors do the same.
So the path that must work in an emergency is run all day, brokers never talk to each other, and there is nothing more to prove.
The price is that acks without a receipt from the last 100 ms may be redelivered after a planned move, as after a crash.

Shards are claimed on first use. Claiming all 1,024 at start-up would hand them to whichever broker came up first, only to move
most of them a moment later.

## Doubt comes before the claim

A freeze stalled topics for 3.0 s although their shards served again after 2.2. A client's keep-alive failed after a second or two, it
asked for the topic's owner, and was sent back to the frozen broker for another second. Now a broker is named in no lookup once two
seats have missed it for 1 s. A wrong doubt only holds a lookup. The drill's worst stalls went from 2.93, 3.08 and 3.01 s to 2.44, 2.45 and
2.56. The Java client still takes 2.8 s, probably because it also sends lookups to the frozen broker.

## A pause must not look like everyone else's failure

A broker that wakes from a 20 s freeze has heard from nobody. Each timeout could check for that by itself; instead the lane's clock
does not advance over a gap (`AwakeClock`), and every timeout in the lane is right without knowing about pauses.

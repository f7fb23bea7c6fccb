# Three regions: racks with a home

**Verdict.** A region is a rack. The brokers of `home` come first in every order of succession, and the balancer brings shards back to them. etcd's leader is kept in the next region. There is no replicator. **This stands.**

    tests/cases/run target/debug/ledgerline regions
    cargo test -p sim --test regions

## The problem

Release 0.1.0 already outlived one of three regions with nothing lost. But owners ignored where the clients were, so with 20, 40 and 70 ms between the regions a publish took 45 ms, and 95 at p99. Losing a region stalled clients for up to 4.7 s, and a cut between two for 14 s.

**The roofline.** A receipt needs a second region, so it takes the nearest round trip. After a loss come 0.7 s of silence, and then about a dozen round trips for the takeover and the client's return, which is 0.85 s at 70 ms.

## The options

| Question | Chosen | Rejected |
|---|---|---|
| Where home is said | In each broker's settings. Records already name racks, so no format changes, and it works before `cluster finalize`. | A key in etcd, which a rebuild would have to keep and a restore to drop. Not built. |
| Who hears the witnesses | The first three successors at home, and the first three away | The first three of all. With four brokers at home, nobody else would act before the lease had run out. |
| etcd's leader | In the next region, unless home has a quorum. Brokers find it by their round trips, so members need no setting. | At home, as in `d70915e6`. An election then precedes every takeover, and claims began 1.9 s after the loss instead of 0.8 s. |
| A region that is cut from home alone | Its brokers say that they are not ready, if a broker in a third region still reaches home. | Judging by the witnesses, since the owner soon rolls away from that region's seat. Not built. |
| What a proxy names first | Its own region's doors, so home knows whose connections to close | Home's doors. After a cut, a consumer's dead connection was in its own way until a ping had timed out, and clients stalled for 5.0 s. |

## Figures

Regions were network namespaces, 20 and 40 ms from home and 70 ms from each other, with 1,024 shards and disks in memory. The builds had `opt-level` 1, and ran ahead of other work that was three to four times the cores. Each figure is one run of a drill in `tests/cases/regions`, and the worst of Java's, Go's and Python's default clients.

| Losing home stalls a client in the next region | Seconds |
|---|--:|
| With `home` alone, and the leader there | 6.6 |
| With the leader in the next region, and 8 batches under way | 3.4 |
| With 16 batches, and the proxy at its own region's doors | 2.6 |
| With up to 48 short histories in a batch, which came separately | 2.2 |

| With all of that | The fault, s | Its healing, s |
|---|--:|--:|
| Home is lost, and the client is in the third region | 2.1 | 1.7 |
| The next region is lost, and the client is at home (an earlier build) | 0.3 | 0.4 |
| Home and the leader's region are cut apart, and the client is at home | 1.9 | 0.4 |
| The same, and the client is in the leader's region | 2.4 | 0.5 |
| Home and the third region are cut apart, and the client is there | 2.2 | 0.6 |

Losing the third region, or a cut that it is part of, cost clients elsewhere 0.4 s at most, with a release build. No send failed, and no message was lost or doubled. In one run the shards took over 20 s to come home, and the drill failed. The balancer no longer waits a second time for a broker that has returned.

These are the latencies of 10,000 messages a second through the proxy, with a release build of `87f651cd`, in one run each. The limit is the round trip and 15 ms.

| Nearest round trip, ms | p50 | p99 under BBR | p99 under Reno |
|---|--:|--:|--:|
| 20 | 22.7 | **38.4** | 29.6 |
| 40 | 42.8 | **72.7** | 46.3 |

So `drill-latency` fails where BBR is the default. The slow seconds came about ten apart, which is how often BBR shrinks its window to measure the round trip. CUBIC could not be selected. Choosing the algorithm for each storage link was not tried.

## Wrong guesses

- **That the election was most of the stall.** It was 1.1 s. A takeover of 1,024 shards took 5 s more, because a broker read 8 shards' histories in a batch, with two batches under way. That suits an etcd that is busy, and not one that is far. With a `home`, sixteen may be under way.
- **That distance no longer counted as sickness.** That was so for storage nodes. But a broker measured itself by its nearest node, so one whose own region had lost its storage stood aside as slow. Every rack now counts as if it were the nearest.
- **That a node would find the one member that it could still use.** With the line between home and the leader cut, home's nodes went from their own member, which had no leader, to the silent one, and then to whichever answered first. That was their own again. Their leases ran out, and the shards left a healthy home. A member that has a leader is now preferred. Three zones of one region had the same fault.
- **That moving to a nearer member was free.** The watch broke for one round trip, the broker was not ready meanwhile, and the proxy cut its clients off. A move by choice is no break now.
- **That five looks in a row would tell a far member from a busy one.** On a starved machine the leader was moved between two zones twice in 15 s. A member's distance is now its least round trip.

## What is left

- Kafka's clients call owners directly, so a cut between them and home stalls them for as long as it lasts.
- Without a proxy, a stock client still waits for its own keep-alive.
- If home's brokers return more than 12 s apart, the first gets all shards, until the balancer evens that out.
- The simulator has no doors, and no distance to etcd, so the calls between regions are checked only by the cases.

# Measurements up to `dafac1f`

**A record of past runs.** [The manual](../docs/concepts/performance.md) has the current figures. After the first section all are from the first version, `89e4350` or a little before it, and some name settings that have since gone.

**Harbormesh** is the imagined customer for whom Ledgerline was designed: a freight network whose 129,000 warehouses and trucks publish
1.5 million small events a second into 50,000 topics, each read by billing, routing and alerting, on 40 brokers and 80 storage nodes.
**The gate** is the latency within which a rate counts as carried: a publish p99 of 10 ms, a publish p99.9 of 50 ms and a delivery p99 of
25 ms, timed from when each message was due.

## What the fixes since `e6206ed` cost

The fixes of lost messages and wrong answers were kept whatever they cost, and nothing was tuned. These are the medians and ranges of three alternated runs on an idle machine with 32 cores.
They are from `scripts/bench run 100000`. Each pair of columns had a machine of its own, so `e6206ed` was measured twice.

| Figure | `e6206ed`, beside `3ebacfa` | `3ebacfa` | `e6206ed`, beside `e23c4ba` | `e23c4ba` |
|---|---|---|---|---|
| Publish p50, ms | 4.4 (4.3 to 5.4) | 5.1 (4.8 to 5.6) | 4.5 (4.4 to 4.5) | 5.2 (4.7 to 5.4) |
| Publish p99, ms | 8.9 (8.1 to 17.0) | 12.7 (10.2 to 17.7) | 9.3 (8.3 to 9.5) | 13.2 (11.1 to 13.8) |
| Runs within the gate | 2 of 3 | 0 of 3 | 3 of 3 | 0 of 3 |
| Servers' CPU for each message, µs | 55 (53 to 64) | 68 (65 to 69) | 58 (56 to 61) | 65 (65 to 68) |
| Servers' memory, MB | 1,108 | 1,216 | 1,096 (1,088 to 1,096) | 1,214 (1,179 to 1,243) |

So `e23c4ba` takes 12% more CPU and 11% more memory than `e6206ed`, and misses the gate at a rate at which `e6206ed` held it. Its figures are close to those of `3ebacfa`.
The load is not compressed, so it does not pay for the check of compressed batches. No single change that raised these figures has been found.

The drill `broker-crash` ran four times for each column, in turn, on another idle machine. All columns are from the drill of `c2a6fd2`, given each build with `--program`. The drill of `e6206ed` itself
[killed a broker with fewer shards](bugs/a-takeover-became-slower.md), so its figures cannot be compared with later ones.

| Figure | Limit | `e6206ed` | `c2a6fd2` | A trial of `c2a6fd2` with no bound on the lists in a request to etcd |
|---|---|---|---|---|
| Worst stall, s | 1 | 0.24 (0.21 to 0.27) | 0.31 (0.29 to 0.36) | 0.29 (0.27 to 0.30) |
| Until the last shard serves again, s | 0.25 | 0.20 (0.18 to 0.24) | **0.27** (0.25 to 0.29) | 0.25 (0.24 to 0.26) |
| Other brokers' p99 in the next 2 s, ms | twice quiet: 14 to 18 | **35** (17 to 47) | **37** (31 to 43) | **37** (30 to 44) |
| etcd's transactions for 10 topics | 1 | **1.3** (1.2 to 1.4) | **1.2** (0.8 to 1.3) | 0.9 (0.8 to 1.0) |

So at `c2a6fd2` a takeover was about 0.07 s slower, and missed its limit. The last two limits were missed before.

The drill of `e23c4ba`, which is the same drill, ran three times with each of these builds, in turn, on a further idle machine. No run broke a promise.

| Figure | Limit | `e6206ed` | `e23c4ba` |
|---|---|---|---|
| Worst stall, s | 1 | 0.26 (0.25 to 0.28) | 0.31 (0.26 to 0.31) |
| Until the last shard serves again, s | 0.25 | 0.22 (0.22 to 0.24) | 0.24 (0.23 to **0.26**) |
| Other brokers' p99 in the next 2 s, ms | twice quiet: 16 to 18 | **35** (25 to 37) | **39** (38 to 40) |
| etcd's transactions for 10 topics | 1 | **1.12** (1.12 to 1.22) | **1.25** (0.90 to 1.65) |

Here a takeover was about 0.02 s slower, and missed its limit in one run of three. The machines differ, so this does not show a gain since `c2a6fd2`. Three earlier runs of each build ended with an error, as a run that misses a limit does, but their figures were not kept.

The auditor, with the official Java client, saw the following in three more alternated runs. Every run kept every promise. Another process timed a bare sync of 4 KB on the same disk throughout.

| Workload | Figure | `e6206ed` | `3ebacfa` |
|---|---|---|---|
| `catch-up` | Verdicts | `PASS` three times | `PASS`, `PASS`, **`SLOW`** |
| | Publish p99 of the whole run, ms | 7.1 (6.9 to 7.2) | 7.2 (7.1 to 11.0) |
| | Longest stall, s | 0.02 (0.02 to 0.06) | 0.04 (0.02 to 0.06) |
| | Servers' CPU for each message, µs | 99 (98 to 103) | 109 (104 to 116) |
| `broker-crash` | Verdicts | `PASS` three times | `PASS` three times |
| | Longest stall, s | 0.20 (0.18 to 0.21) | 0.27 (0.26 to 0.30) |
| | Servers' CPU for each message, µs | 93 (87 to 97) | 110 (108 to 113) |

The slow run missed the limit of 12 ms for the publishes during the catch-up. Its four slowest bare syncs, of 17 to 50 ms, all came 69 to 75 s into the run, while those of the other two runs came almost all
during the bulk load at the start. Its CPUs also waited twice as long for their host. So the disk was slow too, but we have not shown that our own writes were not the reason.

At `51757b8`, `catch-up` was **`SLOW`** in two runs of two, with a publish p99 of 18 ms during the catch-up, while a bare sync's p99 was 6 ms. `c2a6fd2` is the same program. On another idle machine it passed three alternated runs,
which were cut to 55 s, so that they cover the first 40 s of a catch-up that takes 37 to 44.

| During the catch-up | `e6206ed` | `c2a6fd2` |
|---|---|---|
| Publish p99, ms | 7.1, 8.1, 7.0 | 8.1, 9.8, 7.1 |
| Seconds with a p99 of 12 ms or more, after the first | 0, 0, 0 | 4, 6, 0 |
| A bare sync's p99, ms | 2.2, 2.8, 2.2 | 2.2, 2.5, 2.4 |
| Backlog read, MB/s | 97, 97, 99 | 116, 101, 97 |
| The busiest lane's share of a core | 0.58, 0.67, 0.57 | 0.68, 0.70, 0.57 |
| Written to the disk, MB/s | 77, 78, 80 | 85, 83, 79 |

Two shorter runs of `c2a6fd2` under a profiler, on a busier host, gave 24 and 9 ms, and a third, whose CPUs were starved, did not end in time. [The slow seconds](bugs/a-catch-up-slows-publishes.md) are not the disk's.

At `c2a6fd2`, `steady` passed three runs of three, with a publish p50 of 4.2 ms, a p99 of 7.0 to 7.1 ms, and 86 to 91 µs of the servers' CPU for each message.

At `51757b8`, one run each of `storage-loss`, `broker-pause` and `broker-crash` passed, with longest stalls of 0.12, 2.94 and 0.23 s. No bare sync beside them took over 50 ms.

On a busy machine a takeover also took more of etcd's transactions: 3.2 for 10 topics against 1.2, where the drill's limit is 1. On the idle one it took 1.2 at `3ebacfa`. etcd's log of requests shows which were added. These are the eight seconds after the kill,
in one run each of `broker-crash` at 6,000 messages a second on a busy machine.

| Transactions | `e6206ed` | `90ecba5` | Why |
|---|---|---|---|
| Storage nodes ask what became of a generation | 149 | 603 | They ask as many questions, about 4,500. But each now reads six keys and not three, for two checksums and the seat, and goes to two members. A transaction holds 128 reads. |
| Lists of a shard's closed generations | 9 | 103 | A transaction holds eight lists at most. About 25 of these come from the search for missing checksums, which a broker makes once after its start. |
| Swaps that close a generation and open the next | 10 | 26 | Each also writes checksums. Slower lists bring them in smaller groups. |

So four fifths of the increase are reads that keep a node from [deleting its copy on one member's word](bugs/one-members-word-deleted-every-copy.md). No takeover waits for them.

## Speed

**On 8 cores Ledgerline held the latency gate at 140,000 messages a second, 3.5 times what Pulsar sustains there at any latency. The goal was
10 times, and is missed. And that figure did not repeat: on another machine of the same kind, `make bench` [found only 36,400](#on-another-machine).** Without the gate it carries 500,000 a second, at a p99 of 100 ms. [The journal](bottlenecks.md) has the profile:
within the gate nearly every message is a packet in and a packet out, and the kernel alone takes 16 of the 20 µs that the goal allows.

The traffic is unbatched
messages of 256 fresh bytes on 3,750 topics with Zipf 0.7, over 2,000 sockets, with three subscriptions on each topic, deduplication, three copies and
fsync. Three brokers, five storage nodes and three metadata nodes share the 8 cores, and the load generator has the other 24.

![Publish p99 against the offered rate, for Ledgerline, its baseline and Pulsar](plots/speed.svg)

| Measure | Goal | Ledgerline | [The baseline](baseline.md), `386549e` | Pulsar 4.2.4 | |
|---|---|---|---|---|---|
| Highest rate within the gate | 400,000; 60,000 for each core | 140,000 in three runs of three, **17,500 for each core**; 170,000 in two | 80,000 in three runs; 100,000 in one; not 200,000 | none: p99 67 ms at 10,000 | **missed** |
| Highest rate at any latency | | 500,000, the most tried | 300,000, the most tried | about 40,000 | |
| CPU for each message at 80,000 a second | | 50 to 58 µs | 85 to 91 µs | 197 µs at 40,000 | |
| `steady`: verdict | `PASS` | `PASS`, p99 6.8 ms | too slow, on a busy machine | `SLOW`, p99 63 ms | met |
| ...CPU for each message | a sixth of Pulsar's | 70.9 µs: 1/6.3 | 108 µs | 447 µs | narrowly; [98 µs in a later run](#on-another-machine) |
| ...publish p50 | below Pulsar's | 3.9 ms | 11.9 ms | 9.7 ms | met |
| ...peak memory | a tenth of Pulsar's | 0.9 GB: 1/27 | 1.0 GB | 24.9 GB | met |
| 50,000 topics against 3,750: CPU | 1.5 times | 1.00, 1.05 and 1.17 times | | | met |
| ...setting them up | 30 s | 2.5 to 3.1 s | | | met |
| 50,000 idle topics, for each broker | 5% of a core | 1.3% and 1.6% | | | met |
| ...memory for each | 4 KB | 3.9 KB, with a producer and three consumers | | | met |
| ...for each idle connection | 16 KB | 0.9 KB, without the kernel's socket | | | met |
| One hot topic | 200,000 a second | 200,000 at a p99 of 8.2 ms; 7.2 ms for 50 others in its shard | | | met |
| Batched 1 KB messages | half of the disk's bandwidth | 250,000 a second write 1,553 MB/s: 65% of 2,400 | | | met |
| 500 messages a second | p50 of 1 ms | 0.92 ms | | | met |
| One broker with 1, 2 and 4 cores | 1.7 times at each step | 21,000, 54,000 and 192,000 | | | met |
| 30 minutes with rolls and deletion | the gate in every minute; flat memory | see below | | | **not shown** |

A single figure is from a single run, and a rate was held for 3 to 5 s. `steady` is a workload of [the auditor](../tools/audit), with the official Java client and all 32 cores.
Pulsar's curve is one run on another machine of the same kind; above 40,000 it acknowledges up to 49,000 a second, but its deliveries fall 9 to 14 s behind.

- **The baseline is quicker at low rates**: a p50 of 1.9 ms against 3.9 at 40,000 a second, and a delivery p99 of 8 ms against 19, for 1.8 times the CPU. That is
  [pacing](pacing.md). Setting a broker's `pacing` to `false` makes the opposite trade.
- **The baseline's own limit lies between 100,000 and 200,000**, and was not narrowed down. The sure gain over it is CPU at the rates that the gate allows.
- **Pacing spends much of the gate's slack.** On a machine whose disk and other cores were busy, the search found the gate holding only to 5,300 a second, with a p99 of 11 to 37 ms
  from there to 40,000.
- **The hot topic's consumers grant 5,000 permits.** With the usual 1,000, publishing held the gate and an earlier build's delivery p99 was 136 ms.
- **Batches** at that rate have a p99 of 65 ms. At 150,000 a second, 941 MB/s, it is 12 ms.
- **More cores gain more than in proportion**, because the 667 sockets stay the same and their packets fill. 192,000 was the most tried, and one lower step missed, at 10.3 ms.
- **TLS** on every port, with tokens, costs 21%, 29% and 32% more CPU for each message at 80,000 a second. Attaching everything took 8 to 11 s in place of 0.4.
- **With TLS off**, a message costs 9 to 11% less than at `3bc77d3`, before security, the admin API and the console. Pacing changed in between, so this does not isolate
  what those features cost.
- **Beside another cluster** on the same disk and machine, the p99 at 80,000 a second was 11 to 20 ms. The TLS and 50,000-topic runs were made that way, so they compare only CPU.

**Thirty minutes** could not be had on an idle machine. On one overloaded by compilers and simulations, at 80,000 a second, all 144 million messages were verified, through
30,778 rolls, and no shard changed hands. Of 303 GB written, 2.8 GB were left. The gate held in no minute: the p99 ran from 14 ms to 2.3 s, and the generator too was short of
CPU throughout. Peak memory for all eleven nodes was 1.36 GB in the first minute, 1.60 in the 11th, 1.71 in the 28th and 1.84 in the last, during a stall. That is not flat, and
this run cannot tell a slow leak from what stalls leave behind. A second run, at 98,000 a second on a quieter machine, was ended in its ninth
minute by a mistake of ours beside it. By then the storage nodes had grown from 582 to 782 MB in all, the brokers from 330 to 414 and etcd from 194 to 318, and
none had levelled off. In five minutes with 47,883 rolls, etcd grew most and levelled off (511 to 746 MB); storage went from 720 to 779
and brokers from 243 to 324.

`make bench` searches for the first row's rate. `scripts/bench --help` has the other rows, and `--init` points it at another build or at Pulsar. The machine was an otherwise idle
KVM guest with 32 AMD EPYC cores, Linux 7.3 and loopback networking, with every node on one virtual ext4 disk that takes 2.4 GB/s of direct writes. Its host had other tenants.
The idle rows are from a busy machine of the same kind.

### On another machine

One run each of `5a66a01`, on a fresh machine of the same kind. It was slower than the one above, and its host at times kept its cores waiting. We did not
run the earlier build or Pulsar there, so we cannot say how much of the difference is the machine's.

`make bench`, which holds each rate for 10 s on a fresh cluster, ended at **36,400 messages a second, or 4,550 for each core**:

| Messages a second | 36,400 | 40,000 | 51,000 | 71,400 | 100,000 |
|---|---|---|---|---|---|
| Publish p99, ms | 8.3 | 11.1 | 10.3 | 12.8 | 16.8 |
| CPU for each message, µs | 82 | 87 | 67 | 64 | 58 |

The p99 rises so slowly with the rate that a few milliseconds move the result fourfold. [Pacing](pacing.md) spends most of the gate's slack to save CPU.

| The auditor's workload | Verdict | |
|---|---|---|
| `steady` | `PASS` | p99 7.6 ms; 98 µs for each message, which is 1/4.6 of Pulsar's figure above and **misses** the sixth |
| `broker-crash`, `broker-pause` | `PASS` | Worst stalls of 0.21 and 2.98 s |
| `wide`, two seeds | `PASS` | Worst stalls of 0.14 and 0.11 s |
| `catch-up`, three seeds | `PASS`, `PASS`, **`SLOW`** | p99 of 8.3, 7.3 and 13.2 ms against a limit of 12; every promise kept |

## Failures

`make drills` repeats all of this, and `make drills DRILLS=broker-crash` one row. Each drill starts 3 brokers, 5 storage nodes and 3 etcd
members on one machine and one disk, and sends 28,800 messages a second to 3,600 topics with three subscriptions each. Figures are the best
and the worst of three runs on an otherwise idle 32-core machine; † marks 14 cores of a busy one. No run broke a promise or lost a node.
A stall lasts until both publishing and delivery have resumed. Quiet p99 is 4.5 ms, and up to 9 in a cluster's first half minute.

| Drill | Figure | Limit | Best | Worst |
|---|---|---|---|---|
| `broker-crash`, 1,280 topics | Worst stall | 1 s | 0.19 s | 0.22 s |
| | From the kill until the last shard serves again | 0.25 s | 0.16 s | 0.20 s |
| | etcd transactions for 10 topics, reads included | 1 | **1.30** | **1.42** |
| | Other brokers' p99 in the next 2 s | twice quiet | 14 ms | **48 ms** |
| | Topics gained by the luckier survivor, over the mean | | 1.03 | 1.03 |
| `big-broker-crash`, 12,816 topics | Worst stall | 1 s | 0.49 s | 0.51 s |
| | From the kill until the last shard serves again | 0.5 s | 0.33 s | 0.42 s |
| | Other brokers' p99 in the next 2 s | twice quiet | **62 ms** | **79 ms** |
| `broker-freeze` † | Until the last shard serves again | 3 s | 2.33 s | 2.39 s |
| | Worst stall, with a keep-alive of 1 s | 6 s | 2.44 s | 2.56 s |
| | Topics that it has 15 s after waking | some | 425 | 421 |
| `storage-crash` † | Worst stall | 250 ms | 54 ms | 62 ms |
| `storage-freeze` † | Worst stall | 250 ms | 49 ms | 64 ms |
| | Growth of a broker's memory | 352 MiB | 1 MiB | 2 MiB |
| `storage-slow` † | Worst stall | 250 ms | 81 ms | 108 ms |
| `rolling-restart`, all 11 nodes in 17 s | Worst stall; no publish failed | 250 ms | 127 ms | 133 ms |
| `growth` †, Zipf 1.0 | Worst stall of the planned moves | 250 ms | 45 ms | 57 ms |
| | Busiest broker over the mean, after 30 s | 1.25 | 1.10 | 1.11 |
| | Shards moved in the next 30 s | 0 | 0 | 0 |
| | The new storage node's writes over the mean | some | 0.63 | 0.55 |
| `catch-up`, 4.5 GB against 1.5 GB of memory | Backlog read, beside 7.4 MB/s of publishes | 14.7 MB/s | 154 MB/s | 110 MB/s |
| | Publish p99 meanwhile, and quiet | 1.2 times, or 1 ms more | **7.9, 5.9 ms** | **8.1, 5.6 ms** |
| | Live deliveries from the tail cache | 99% | 100% | 100% |
| `slow-backlog` † | Bytes read from disk for each of a slow topic's own | in proportion | 0.98 | 0.99 |
| `repair`, 1.2 GB | Copied by each survivor | 21 MB/s | 35 MB/s | 28 MB/s |
| | Publish p99 meanwhile, and quiet | 1.5 times, or 1 ms more | 6.9, 6.0 ms | 8.3, 6.8 ms |
| | Three intact copies; then a second node is lost and all is read back | | yes | yes |
| `overload`, 1,200,000 a second against 420,000; clients hold 500,000 | Growth of a broker's memory | 352 MiB | 341 MiB | 350 MiB |
| | Shards moved | 0 | 0 | 0 |
| | Publish p99 10 s afterwards | quiet | 5.2 ms | 5.7 ms |
| | Delivery p99 then | quiet | **33 s** | **42 s** |
| `stuck-consumer` | Growth of a broker's memory; no shard moved | 352 MiB | 48 MiB | 51 MiB |
| | Publish p99 10 s afterwards | quiet | 4.7 ms | 4.9 ms |
| `reconnect-storm`, 10,600 sockets, stock keep-alive | Worst stall; no shard moved | | 0.38 s | 0.46 s |
| | Publish p99 10 s afterwards | quiet | 5.5 ms | 7.5 ms |

With the official Java client, the auditor passes `broker-crash` † with a worst stall of 0.22 s and `broker-pause` † with 2.77 s. It passes
`catch-up` with 83 MB/s and a publish p99 of 7.8 ms. Each is one run. In 30 minutes at 80,000 messages a second no shard changed hands.

Repair begins 68 s after the loss, since a node may only be restarting. The table's runs set that wait to zero; the plot is of an earlier
run with it, at 25 MB/s. That it outlives its planner, a source or a target, and takes
what has the fewest copies first, is tested in `tests/scenarios/repair.rs`.

### What is missed

- **Other brokers' p99 during a takeover.** For about 0.2 s each of the two survivors loads 170 shards and attaches 3,500 clients, on
  the thread that serves its own topics. Doing that in smaller slices met the limit with data in memory, but not on a disk, and doubled the
  stall with 12,000 topics. We chose the shorter stall ([the journal](takeover-cost.md)). At forty brokers a survivor takes one shard.
- **etcd transactions in a takeover.** Three runs of an earlier build (b53d299 and one more commit) gave 0.83 to 0.86 for 10 topics. We have not
  found what raised it since. The count has every read, and the storage nodes' as well as the brokers'.
- **Publish p99 during a catch-up** is 1.3 to 1.5 times quiet. A third run, disturbed before the reading began, had 22 ms against 48. One run
  with the earlier fixed pace had 5.8 against 5.9 ms at 243 MB/s; we have not shown that [the new pace](backlog-pace.md) is the cause.
- **Deliveries after an overload.** Publishes are back to quiet within 7 s. But they outran the deliveries meanwhile, and some subscriptions
  are still half a minute behind, reading at the pace that spares the publishes ([the journal](overload.md)).
- **A rolling restart under the Java client** † stalled for 0.36 s in its one run, at a time when the machine's other work had more than doubled the median latency.

Two drills were changed after they had missed, so their rows say less than the first forms would have. `reconnect-storm` first had a keep-alive of
1 s, and its p99 then showed 10,000 simultaneous pings. `overload` first had all three brokers on one core, and its publishes had not recovered 15 s
afterwards. That form is kept as `overload-on-one-core`, and still misses its limit, which is [a known issue](../docs/reference/known-issues.md). The warm-up is only 5 s, which raises the quiet p99 and so loosens the limits that are relative to it.

### Beside Pulsar

Pulsar 4.2.4, tuned for fast failover, in the same drills (`--init`), one run each. On 16 cores it could not carry their load through a
failure: in three runs each, a crash stalled it for 25 to 28 s and a freeze for 28 to 32 s. So here it has **a quarter of the load**, 14 cores
of the busy machine, its data in memory, and no limit on its page cache.

| | Ledgerline, worst run | Pulsar |
|---|---|---|
| Crash: worst stall | 0.22 s | 11.1 s |
| Freeze: worst stall | 2.56 s | 11.0 s |
| Messages that came again after their ack was confirmed, in those two | 0 | 803 and 821 |
| Catch-up: backlog read | 110 MB/s | 115 MB/s |
| Catch-up: publish p99 meanwhile, and quiet | 8.1, 5.6 ms | 5,400, 17 ms |
| Repair: begins after | 68 s | 7 s |
| Repair: copied by each survivor | 28 MB/s | 2.4 MB/s, and unfinished after 110 s |
| Repair: publish p99 meanwhile, and quiet | 8.3, 6.8 ms | 23, 9.2 ms |

![A broker is killed](plots/broker-crash.svg)
![A broker freezes](plots/broker-freeze.svg)
![A subscription catches up](plots/catch-up.svg)
![A storage node is lost](plots/repair.svg)

Each point is the p99 of the receipts that came in that second, so a stall shows when it ends. `make plots` draws them.

## Growth

Whole clusters on one machine, to find what grows faster than the cluster. [The journal](growth.md) tells what broke.

### Harbormesh's shape

The auditor's `wide` workload passes: 40 brokers, 80 storage nodes, 12,000 topics and 10,000 messages a second from the official
Java client, all on 14 cores and one disk. The worst stall was 0.28 s when a broker was killed, and 0.10 s for a storage node.

### From 30 to 1,000 nodes

`scripts/growth sizes 10 40 160 330` gives each broker two storage nodes, 25 shards, 100 topics and 10 messages a second. The load is light on
purpose: what is left is the cost of being in the cluster. Three cores run etcd and eleven all the rest, with the data in memory. One run of
each size, and the worse of two at 1,000. In brackets is the code before [this work](growth.md). That exact commit was not kept; `b276926` is the last one before the work began.

![What a broker and etcd cost at each size, before and after](plots/growth.svg)

| Nodes | 30 | 120 | 480 | 1,000 |
|---|---|---|---|---|
| A broker, % of a core | 1.4 (1.5) | 1.3 (1.7) | 1.3 (4.7) | 1.3 |
| ...its memory, MB; its open files | 18; 49 | 21; 109 | 26; 350 | 30; 700 |
| A storage node, % of a core | 1.2 (1.4) | 1.1 (1.2) | 1.0 (0.9) | 0.8 |
| ...its memory, MB; its open files | 31; 35 | 31; 65 | 33; 185 | 29; 355 |
| Requests to etcd a second | 40 (116) | 114 (422) | 369 (1,556) | 941 |
| An etcd member, % of a core | 5 (10) | 8 (23) | 20 (51) | 32 |
| Creating every topic and opening every shard, s | 0.2 (0.2) | 0.5 (0.5) | 3.7 (8.6) | 18 |
| A broker is killed, until its last shard is served, ms | 33 (36) | 69 (84) | 82 (757) | 485 |
| etcd's leader is killed, until every watch is back, s | 0.7 (0.6) | 0.6 (0.7) | 1.0 (3.3) | 0.8 |
| Every node is killed and started, until every shard is served, s | 2.0 | 2.0 | 8.7 | 55 |

What a node costs no longer grows with the cluster, and etcd's requests grow only in step with it. Two things do grow. Opening every shard at
once costs shards times brokers, since every broker watches every shard. And the takeover at 1,000 nodes took 335 and 485 ms, against 25 to 32 ms
for 120 nodes in three runs on an otherwise idle 32-core machine. The nodes then kept 9.5 of their 11 cores busy, so this run cannot say how much
of that belongs to the design. Waking a thread is also cheaper on a busy machine, which flatters the larger sizes' processor time.

### With 46 hours of history

`scripts/growth history` rolls every shard each second under 50,000 topics, until etcd has 46 hours' worth of closed generations: here
72,938 of them, and 2,467 to 2,928 on each of 80 storage nodes. All 123 nodes share 14 cores and keep their data in memory. Three runs:

| | Best | Worst |
|---|---|---|
| A broker with 1,250 topics is killed, until its last shard is served | 64 ms | 91 ms |
| One storage node restarts: ready | 0.14 s | 0.17 s |
| ...and caught up | 0.9 s | 1.2 s |
| Every node is killed and started: etcd ready | 6.6 s | 7.6 s |
| ...every shard served | 11.9 s | 13.7 s |
| ...every storage node caught up | 13.9 s | 17.7 s |

etcd's database is then 131 MB, a member takes 324 MB of memory, a storage node 80 MB and a broker 29 MB. These generations are tiny. With
the indexes of 2,800 full ones and a full journal, on a disk and from a cold cache, a storage node is ready in 0.6 s and has looked at them
all in 10 s (`cargo bench -p storage-node --bench start`). No node with a real 3 TB was tried.

## Scale

Separate virtual machines with 4 GiB for each core. [The journal](scale.md) tells what broke at each step.

**The cluster carries Harbormesh's peak with every message verified, but misses the latency gate on this network.** Its packets pass through a
tunnel, one thread on each machine, which costs more CPU than the broker does. An idle round trip takes 1.5 ms, and a publish needs two. So beside
our figures stands the *network p99*: that of a one-byte echo between the same machines during the run, client to broker + broker to storage node
(plots show the first hop only).
An fsync takes 0.14 ms (p99 0.4). Processors differ by a factor of 2.5 between machines, and one machine's speed by half between runs.

### A tenth, beside Pulsar

4 brokers of 4 cores, 8 storage nodes of 1 core, 5,000 topics, 12,900 publishers on their own sockets. Three runs each, in turn, of 15 to 30 s
for each rate. Pulsar 4.2.4 had 40 s or more to warm up. Times are in ms, best run to worst.

| Messages a second | System | Publish p50 | Publish p99 | Delivery p99 | Cores: brokers + storage | Memory: a broker, a storage node |
|---|---|---|---|---|---|---|
| 20,000 | Ledgerline | 4.5 to 5.2 | 8.6 to 15 | 11 to 17 | 1.0 + 0.8 | 70 MB, 110 MB |
| | Pulsar | 16 | 50 to 60 | 51 to 63 | 5.2 + 2.3 | 6.5 GB, 1.4 GB |
| 40,000 | Ledgerline | 5.6 to 6.6 | 12 to 21 | 15 to 25 | 1.3 + 0.9 | 70 MB, 120 MB |
| | Pulsar | 29 to 57 | 480 to 3,200 | 510 to 91,000 | 6.8 + 2.9 | 6.6 GB, 1.6 GB |
| 150,000 | Ledgerline | 9.0 to 12 | 24 to 146 | 28 to 154 | 2.6 + 1.2 | 110 MB, 150 MB |
| | Pulsar, one run | 1,200 | 19,000 | 33,000 | 7.8 + 3.0 | 6.9 GB, 1.8 GB |

Pulsar held 40,000 a second and not 60,000; offered 150,000, it acknowledged 84,000. At 150,000 our network p99 was 13 + 15 ms in the best run.

![Publish p99 against the rate](plots/scale-tenth.svg)

### Full size

40 brokers (one lane each) of 4 cores, 80 storage nodes of 1 core, 3 etcd members and 80 machines for `ledgerline bench`. 129,000 publishers on their
own sockets, 50,000 topics, 150,000 subscriptions, retention of 120 s. Two things were arranged for the tunnel's sake:

- **Each client machine's topics start on two brokers** (`--neighbours 2 --mix-subscriptions`). The tunnel's cost rises with its peers. With every client
  talking to every broker it was full at about a million messages a second, with stalls of over 40 s, though every message was still verified.
  Naming topics this way also spreads the load more evenly than the hash alone would.
- The brokers got the faster 40 of 120 like machines.

Five minutes at peak, one run: **1,499,900 messages a second in and 4.5 million out**. 480 million were published, and none was lost, doubled or out of order.

| | p50 | p99 | p99.9 | Limit |
|---|---|---|---|---|
| Publish | 14 ms | **79 ms** | **151 ms** | p99 10, p99.9 50: missed |
| Delivery | 17 ms | **90 ms** | 218 ms | p99 25: missed |
| Network | 3.6 + 3.2 ms | 14 + 18 ms | | |

Each client's own p99 lay between 36 and 151 ms. In a shorter run, p99 was 17 ms at 600,000 a second and 21 ms at 900,000.

| Mean machine (busiest) | Our process, cores | The tunnel, cores | Our memory |
|---|---|---|---|
| Broker | 0.71 (0.83) | 0.78 (0.87) | 112 MB (129) |
| Storage node | 0.16 (0.20) | 0.12 (0.14) | 229 MB (259) |
| etcd member | 0.24 (0.31) | 0.09 (0.12) | 227 MB (232) |
| Client | 0.40 (0.47) | 0.53 (0.60) | 76 MB (86) |

The two tiers' processes use **41 of their 240 cores**, 27 µs for each message. With the tunnel and the kernel, 134 are busy. Each disk stayed at 2.8 GB
from the 150th second on, as retention deleted. So short a retention rolls 33 generations a second, which is most of etcd's work.

![Five minutes at peak](plots/scale-peak.svg)

### The failures at full size

One run at peak, and one at 900,000 a second, since at peak a few tunnels are nearly full and delay messages by seconds with no failure at all. Every
message was verified: 682 million and 238 million. No takeover was false. A stall is given as the longest wait of any message in those seconds, whatever
its cause. The worst of the whole run at peak were 6.3 s for publishes and 27 s for live deliveries, the latter during the catch-up.
Repair was set to begin 5 s after a lease's end, not 60. Misses are in bold.

| Event | Measure | Limit | At peak | At 60% |
|---|---|---|---|---|
| A broker is killed, three times | Until its last shard is served | 0.25 s | **0.26, 0.44, 0.36 s** | 0.23, **2.3**, 0.22 s |
| | Stall | 1 s | 0.58, 0.74, **1.1 s** | 0.28, **2.4**, 0.27 s |
| A broker freezes for 20 s, three times | Until its last shard is served | 3 s | 2.2, 2.2, 2.3 s | 2.3, 2.3, 2.3 s |
| | Stall of publishes | 6 s | 3.7, 3.5, 5.8 s | 3.2, 3.5, 3.4 s |
| | Stall of deliveries | 6 s | 3.7, **9.4, 9.4 s** | 3.2, 3.7, 3.4 s |
| A subscription on every topic catches up: 31 GB, and 10 GB | Times the live rate: median client, slowest | 2 | 2.6, **1.1** | 5, **0.6** |
| | Publish p99, before and during | 1.2 times | **149 to 340 ms** | **31 to 180 ms** |
| A storage machine is destroyed: three in turn, and one | Stall | 0.25 s | lost in the noise | **0.6 s**, as in some quiet seconds |
| | Repair, for each survivor, in its best 5 s | 21 MB/s | **2.5 MB/s** | **4.7 MB/s** |
| | Publish p99 during repair | 1.5 times | lost in the noise | 38 ms, as before |

After the three losses `cluster verify` found three intact copies of all 191 million retained entries. The backlogs were read from disk, but were smaller than
the nodes' memory. A lost node held 2.4 GB, which was repaired in 10 to 25 s; that says little about 3 TB, which was not tried. The journal has what we know of
the repair rate, the kill that took 2.3 s and the client that caught up at 0.6.

**Every server loses power at once**, at peak, and unsynced writes are dropped; one run. They were started 9 s later. Every topic was publishing **7 s after
the restart** (limit: 60), and delivering after 12 s. All 68.8 million acknowledged messages were then read back. Publishers dropped, unsent, what did not fit their
queues during the outage. These brokers' machines were not chosen for speed, and p99 was 450 ms before the cut.

![The failures at peak](plots/scale-failures.svg)
![The failures at 60% of peak](plots/scale-slack.svg)
![The power cut](plots/scale-power.svg)

### 1,000 nodes

330 brokers on 44 machines and 670 storage nodes on 112, with 8,250 shards, 400,000 topics, 1,032,000 producers on 129,000 sockets and 1.2 million
subscriptions. All attached in 15 s, and every message was verified. The 120 nodes beside them are a sample of the same machines, packed alike. The load
is light, since up to eight brokers share a tunnel. So most of a message's cost is that of waking up, at both sizes.

| | 120 nodes | 1,000 nodes |
|---|---|---|
| **1,000 messages a second for each broker** | 40,000 | 330,000 |
| CPU for each message, broker + storage | 111 + 111 µs | 112 + 104 µs |
| Publish p50, p99 | 12, 51 ms | 17, 59 ms |
| Network p99 | 25 + 13 ms | 21 + 18 ms |
| A broker is killed, three times: until its last shard is served | 0.14, 0.23, 0.19 s | 0.29, 0.31, 0.28 s |
| ...stall | 0.19, 0.32, 0.27 s | 0.37, 0.41, 0.34 s |
| An etcd member, of 8 cores | 0.11 cores, 150 MB | 0.62 cores, 560 MB |
| Memory of a broker, and of a storage node | 49 MB, 68 MB | 58 MB, 66 MB |
| **1,500 for each broker** | 60,000 | 495,000 |
| CPU for each message | 80 + 77 µs | 80 + 71 µs |
| Publish p50, p99 | 13, 56 ms | 19, 91 ms |

CPU for each message is the same within 4% (limit: 20%), and etcd is mostly idle. A kill's stall is about 0.1 s longer, so not quite the same. At 1,500 the three
takeovers were as quick, but the tunnels of two other broker machines filled up, and their topics stalled for up to 17 s. Each column is one run at each load.

![1,000 nodes](plots/scale-thousand.svg)

**At ten times that**, on paper, the first thing to break is that every broker watches every shard: a start would be 540 million events from etcd.
Next is the link from every lane to every storage node. [The arithmetic](growth.md#what-breaks-at-10000-nodes) is in the journal.

### Sizes

| Messages a second | Topics | Brokers | Storage nodes | Cores that the two use | Memory in use: a broker, a storage node | Each disk, for each day kept (extrapolated) |
|---|---|---|---|---|---|---|
| 20,000 | 5,000 | 4 | 8 | 1.0 + 0.8 | 70 MB, 110 MB | 0.2 TB |
| 150,000 | 5,000 | 4 | 8 | 2.6 + 1.2 | 110 MB, 150 MB | 1.6 TB |
| 1,500,000 | 50,000 | 40 | 80 | 28 + 13 | 130 MB, 260 MB | 1.6 TB |
| 495,000 | 400,000 | 330 | 670 | 40 + 35 | 60 MB, 70 MB | 0.06 TB |

An etcd member used a quarter of a core with 120 nodes, and 0.7 with 1,000.

### Repeating it

Lay the cluster out with `ledgerline cluster init --hosts`, and run this on each of 80 client machines, as [load-testing.md](../docs/reference/bench.md) describes:

    ledgerline bench --url ... --slice N/80 --start-at ... --json N.json --threads 1 --neighbours 2 --mix-subscriptions --max-pending 20000000 \
        --rate 1500000 --topics 50000 --producer-sockets 129000 --consumer-sockets 1 --warmup 20 --duration 300

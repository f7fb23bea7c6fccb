# The baseline

**Verdict.** The first version that did the main job cost 108 µs a message. **This is a record**, against which later versions were measured.

The main job first worked from start to finish at 57e905f: the official Java client publishes durably through a
broker's death or pause, and [the auditor](../tools/audit) finds every promise kept. It did so on the first run of the assembled
parts. *The baseline* is `386549e`, the commit directly on top of it, which adds only this file. Later versions are measured against it.

| Workload | Promises | Messages/s | Publish p50, p99 (ms) | Longest stall | Server CPU for each message (µs) | Peak memory, brokers + storage + etcd (MB) | Load average |
|---|---|---|---|---|---|---|---|
| `smoke` | kept | 1,980 | 2.9, 21 | 0.16 s (kill) | 526 | 80 + 221 + 181 | 52-73 |
| `steady` | kept | 29,975 | 11.9, 87 | 0.32 s | 108 | 201 + 582 + 237 | 39-51 |
| `broker-crash` | kept | 28,822 | 8.5, 71 | 0.37 s (kill) | 109 | 200 + 708 + 237 | 39-50 |
| `broker-pause` | kept | 28,791 | 11.5, 1,070 | 2.76 s (pause) | 94 | 254 + 674 + 237 | 50 |

One run each, on seed 1. `steady` missed its limit of 10 ms for the p99. Its 108 µs are 62 in brokers, 40 in storage
nodes and 6 in etcd.

**The machine was overloaded**, by compilers and simulations: the load average was well above its 32 cores throughout,
and the auditor's own sends ran 29 to 103 ms late at the 99th percentile in the three large workloads. So the latencies
say little about Ledgerline. `docs/benchmarks.md` is the place for figures from a quiet machine.

The machine: a KVM guest with 32 AMD EPYC cores and 125 GB, Linux 7.3, every node on one virtual ext4 disk, loopback
network, etcd 3.4.23, OpenJDK 17.

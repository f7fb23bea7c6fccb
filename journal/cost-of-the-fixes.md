# What the fixes after 451d1bec cost

**Verdict: on the plain path, no cost shows. The ranges of three alternated runs overlap, or favour the later build. It stands as of `20089312`.**

That includes the checks of overflow, which the release now has. Each bug's own file has its cost in availability or compatibility.

| | `451d1bec` | `20089312` |
|---|---|---|
| CPU of brokers and storage nodes for each message, µs | 42.9; 41.0; 40.5 | 39.8; 41.5; 38.5 |
| Publish p99, ms | 3.70; 3.71; 3.57 | 3.50; 3.68; 3.49 |
| Longest stall of a publish after a broker's kill, s | 0.210; 0.198; 0.165 | 0.150; 0.180; 0.160 |

**Method.** Three etcd members, five storage nodes and three brokers shared 8 cores of an idle 32-core EPYC. `ledgerline bench` ran on the others, with 1,000 topics: 50,000 messages a second for 12 s, and then 30,000 for 7 s with a kill.
Both were built by a plain `cargo build --release`.

**Not measured:** the highest rate, transactions, devices and a bucket. The profile by which `make` optimises has not been recorded again, and no longer fits the functions that changed.

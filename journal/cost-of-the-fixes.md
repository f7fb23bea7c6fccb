# What the fixes after 451d1bec cost

**Verdict: on the plain path, the medians of CPU and of p99 are 7% and 9% higher, but the ranges of three alternated runs overlap. It stands as of `1620a49e`.**

That includes the checks of overflow, which the release now has. Each bug's own file has its cost in availability or compatibility.

| | `451d1bec` | `1620a49e` |
|---|---|---|
| CPU of brokers and storage nodes for each message, µs | 36.8; 38.1; 35.2 | 35.7; 41.1; 39.4 |
| Publish p99, ms | 3.36; 3.50; 3.36 | 3.41; 3.66; 3.77 |
| Longest stall of a publish after a broker's kill, s | 0.199; 0.152; 0.158 | 0.133; 0.191; 0.182 |

**Method.** Three etcd members, five storage nodes and three brokers shared 8 cores of an idle 32-core EPYC. `ledgerline bench` ran on the others, with 1,000 topics: 50,000 messages a second for 12 s, and then 30,000 for 7 s with a kill.
Both were built by a plain `cargo build --release`.

**Not measured:** the highest rate, transactions, devices and a bucket. The profile by which `make` optimises has not been recorded again, and no longer fits the functions that changed.

# What the fixes after 451d1bec cost

**Verdict: nothing that three alternated runs can tell from noise, on the plain path. It stands as of `cd6faee6`.**

That includes the checks of overflow, which the release now has. Each bug's own file has its cost in availability or compatibility.

| | `451d1bec` | `cd6faee6` |
|---|---|---|
| CPU of brokers and storage nodes for each message, µs | 37.1; 40.7; 41.7 | 40.4; 38.5; 41.2 |
| Publish p99, ms | 3.47; 3.66; 3.65 | 3.74; 3.66; 3.62 |
| Longest stall of a publish after a broker's kill, s | 0.180; 0.164; 0.204 | 0.176; 0.166; 0.171 |

**Method.** Three etcd members, five storage nodes and three brokers shared 8 cores of an idle 32-core EPYC. `ledgerline bench` ran on the others, with 1,000 topics: 50,000 messages a second for 12 s, and then 30,000 for 7 s with a kill.
Both were built by a plain `cargo build --release`.

**Not measured:** the highest rate, transactions, devices and a bucket. The profile by which `make` optimises has not been recorded again, and no longer fits the functions that changed.

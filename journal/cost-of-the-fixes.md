# What the fixes after 451d1bec cost

**Verdict: on the plain path, no cost shows. The ranges of three alternated runs overlap. It stands as of `9af10609`.**

That includes the checks of overflow, which the release now has. Each bug's own file has its cost in availability or compatibility.

| | `451d1bec` | `9af10609` |
|---|---|---|
| CPU of brokers and storage nodes for each message, µs | 37.5; 40.0; 40.1 | 36.5; 38.3; 39.2 |
| Publish p99, ms | 3.44; 3.60; 3.66 | 3.42; 3.58; 3.54 |
| Longest stall of a publish after a broker's kill, s | 0.158; 0.200; 0.174 | 0.172; 0.172; 0.163 |

**Method.** Three etcd members, five storage nodes and three brokers shared 8 cores of an idle 32-core EPYC. `ledgerline bench` ran on the others, with 1,000 topics: 50,000 messages a second for 12 s, and then 30,000 for 7 s with a kill.
Both were built by a plain `cargo build --release`.

**Not measured:** the highest rate, devices, a bucket, feeds, whose receipts now wait for their pointers, and transactions, whose keys are now saved. The profile by which `make` optimises has not been recorded again, and no longer fits the functions that changed.

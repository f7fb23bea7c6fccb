# A week of producers' names

**Verdict: a producer is remembered for a week in memory that nobody else wants, and for six hours whatever that costs. This stands.** `cargo test -p pulsar churn -- --nocapture` prints the figures.

## The problem

A truck can be out of reach for days, and then resends what it has no receipt for. After six hours those were stored twice.

A link that breaks leaves a name of 250 bytes and about 16 fingerprints of 16 bytes, since a producer is pinged after 32 receipts. If each of two million vehicles restarts under a fresh name every two hours, a week
of that is 2.1 GB on each of 40 brokers, against a namespace's share of 384 MiB. Churn has no bound, so a week, bounded memory and no lock-out cannot all be absolute.

## The options

| Option | Outcome |
|---|---|
| Raise the six hours to a week | By the sum above, newcomers are refused from the second day on. |
| Keep only the fingerprints of a generated name | Not built. They are half of the cost, so it only doubles the churn that fits. |
| Keep nothing, and search the log when an unknown producer returns | Not built. It is the only exact answer while retention keeps a week, but an attach would wait for a read of a shared topic's whole week. |
| Refuse a returning producer that is not known | Rejected. Most such producers had nothing stored, and their sends would fail. |
| **Shorten the time as the namespace nears its share** | Chosen, in `deduplication/memory.rs`. It needs no record and no order across topics, since every topic reads the same account. |

Where each vehicle has a topic, the vehicle that is dark has the oldest name of all, but the newest of its topic. So a topic's newest name is the last to be shortened.

## Figures

The test has 100 vehicles and a 500th of a broker's budget, over 167 hours with three takeovers. Each run leaves 16 receipts unread. A namespace may take 75% of the budget.

| Each vehicle restarts | Topics | Peak, of the budget | Forgotten early | Locked out |
|---|--:|--:|---|--:|
| Daily, under a fresh name | 3 | 33% | Nothing | 0 |
| The same | 100 | 45% | Nothing | 0 |
| Every two hours, under a fresh name | 100 | 67% | Old names, and no dark vehicle's | 0 |
| The same | 3 | 65% | The oldest names, **dark vehicles' too** | 0 |
| Every two hours, under one name | 100 | 59% | Old runs' fingerprints, and no dark vehicle's | 0 |
| Every hour, under a fresh name | 100 | Over 75% | All but six hours | **Yes, after a takeover** |

The last row is not in the test, and is the limit of the default memory: six hours of it alone take 90% of the share. Such a fleet needs more `memory_bytes`.

## Wrong guesses

- **A successor knew no ages** until the next snapshot, which a quiet shard seldom writes. It took every name for new, and locked vehicles out seven hours later. A shard that remembers absent producers now writes one with its first commit after half an hour.
- **One threshold was not enough.** Fingerprints under a name that stays in use expire in steps, and the first step frees nothing. They reached 79%, so their time begins to shorten at half of the share.
- **A producer that was away at an expiry was spared until the next.** One that drives every other hour could miss them all. Its old fingerprints now go once it is back and has sent something new.

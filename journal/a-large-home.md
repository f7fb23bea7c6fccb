# A large home is copied and looked over a slice at a time

**Verdict: sessions keep their 64 homes. A snapshot writes 512 KB in a flush, and a round of looks takes 2,048 sessions in a turn. It stands, but a few turns still exceed the gate's 10 ms.**

## The problem

With 2 million devices a home has 31,000 sessions. A snapshot was made in slices, but no slice ended within a home. One flush also went on until the shard's window was full, which is 6 MB. We expected that to be the only long turn, and found a second. Whenever the brokers change, a home looks at all its sessions, and did so at once. That is just when a failure has to be handled.

## The options

| Option | Outcome |
|---|---|
| **End a slice at any session, and a flush after 512 KB** | Chosen. The records are the same, so it holds at level 1 too. |
| The same with 1 MB | Half as many flushes, but most took 7 ms. |
| More homes | Not built. Every stored session would have to move at `cluster finalize`, and a larger fleet would meet the same limit. |

While a home is being copied, a change is written only if its session has been copied, as for topics. Each slice also repeats the home's last epoch, which a session may have raised that came and went uncopied.

## Figures

One lane of the test rig holds a home of 31,000 sessions, each with a will and a filter, and their 500 topics. The state is 17 MB. The figures are the times of single flushes, in a release build without optimisation across crates, at real-time priority on a machine with four times as much work as cores. "Before" is the same build with both limits lifted.

| | Before | 1 MB | 512 KB |
|---|--:|--:|--:|
| Flushes for a snapshot | 3 | 17 | 33 |
| Their median, in each of six snapshots | 41 to 59 ms | 7 to 9 ms | 3.8 to 4.7 ms |
| The longest, in each of those | 44 to 104 ms | 12 to 33 ms | 11 ms in four, and 30 and 53 ms in the first of each run |
| The longest flush after the brokers change | 43 to 49 ms | 9 to 16 ms | 13 to 18 ms |

The last row leaves out the first of each run's three changes, which came soon after a takeover and had a flush of 28 to 93 ms in every column.

## What is left

- An idle shard now sends a snapshot's entries one at a time, so 17 MB take 33 round trips, and its attaches and `CONNACK`s wait for those. That was not timed on real disks.
- A round begins by copying the names of all its sessions, which is most of the last row.
- Taking such a shard over had turns of 110 to 180 ms, before and after, while its state was loaded. They were not traced, and neither were the turns of about 30 ms in the ten seconds after.
- A topic's guests and retained messages are still copied in one piece.

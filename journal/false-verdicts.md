# Storage nodes that only seem sick

**Verdict.** A lane leaves no node for slowness while the cause is common: while most nodes have lately been slow and it is held back, or while links stall in turn. A node that has all but stopped is still left. **[One model of a node's health](node-health.md) has replaced these rules.**

    cargo test --profile soak -p sim --test overload --test sickness
    make drills DRILLS='packet-loss two-slow-disks'

## The problem

[The gauge](gauge.md) compares a node with its peers at one moment. With all disks at half of the load, the simulated drill failed in 12 of 64 seeds, though not in the four that the test runs. We printed what the lane knew at each verdict.
A window holds a lane to its busiest seats, so the others drain and look idle. The lane then left the busiest, wrote its queue again, and made others the busiest. The best that it can do is no roll at all.

## The steps

Failures among seeds 0 to 63. Any change of timing reshuffles which seeds fail: with [contents](rebuild.md) in each generation, 7 did.

| Change | Alone | With those above |
|---|--:|--:|
| A node that reads only for moments says that it is behind. Each moment had reset its timer, while one connection got none of them. | 5 | 5 |
| It says so every 0.2 s, and not every second, since 0.3 s is silence. | | 4 |
| A lane remembers for 10 s that most nodes were slow, and not for one. | 7 | |
| A node that says so may answer nothing for 10 s, and not 6. We measured 20. | 6 | 2 |
| The same, after the journal had come to sync once a beat | | 4 |
| The three rules below | | 1 |

- **No burst in a shortage.** A link that had drained got its full slack back, and took seconds of work at once. Alone that mended one of two failures in 32 seeds.
- **A surge is load.** Half of the nodes were called sick 0.7 s into the shortage, when the others had gone from 1 ms to 18, below the fixed 25. Four times the usual delay, and 10 ms, now counts too.
- **Stalls in turn.** Once more than half of the nodes, or more than three, have stalled for 0.1 s and gone on within 10 s, a node is behind only by a second. This is the rule for lost packets.
  With 5% lost for 30 s on real processes, the builds before and after these three rules had 1,036 rolls and none, and a p99 of 1,245 and 627 ms, in one run each. Two slow disks were still left within 3 s.

The seed that is left, 26, has no roll. Its queues at the end are counted as sent, which makes it just over 1.1 times.

## What failed

- **Putting a roll off until it rewrites little** changed no seed.
- **Three times the patience for a node that still speaks** mended the surge's seed too, but would slow every true verdict. It was not kept.
- **The more frequent excuse stopped the balancer**, which rests for 30 s after disks were behind. Four of 3,000 seeds showed it. Only an excuse beside a delay of 0.5 s counts there now.

## What it costs

For 10 s after such trouble, a slow disk keeps its seats, and a silent one for about a second longer. On a machine where most nodes stall all the time, a slow disk is never left.

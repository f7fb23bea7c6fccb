# A silent zone takes a member of etcd along

**Verdict.** When a whole rack falls silent, later successors wait 0.7 s longer, and etcd's election excuses no silent owner. Default clients stall for about 2 s, within the 3 allowed. **This stands.** The gate 10 s later is missed.

`make drills DRILLS=silent-zones` repeats it: six brokers, six nodes, 28,800 messages a second. These are single runs, scheduled ahead of other work that was four to ten times the cores. Each cell has the first zone, with etcd's leader, and the second.

| | Before | After | Limit |
|---|---|---|---|
| The worst stall of Java, Go and Python, s | 1.9; 1.8 | 2.0; 2.2 | 3 |
| The most shards gained, over the mean | 1.45; 2.07 | 1.13; **1.38** | 1.3 |
| Publish p99 10 s later, ms | 12; 12 | **25; 29** | 10 |

So [the earlier stalls of 6 and 20 s](door.md) did not return once the nodes had CPU. The machine was twice as loaded in the second run.

## The changes

- **The first successor gets time to find another member.** A broker that talked to the silent member noticed 0.3 s after its turn had passed, so two of four survivors took every shard. The price is about 0.3 s of stall.
- **A slow answer from etcd excuses only an owner that may still wait for one.** It used to excuse any that had rolled within six times as long, up to 9 s after an election. We found that by reading, and only a unit test shows it.
- **A call that times out moves on to a member that answers.** The next in the list was the silent leader half of the time, which cost another 0.75 s. That was not measured by itself.

- **Calls end as soon as another has found their member silent.** In a later trace, a broker's claims left just before its watch gave the member up, and waited out their own 0.75 s. A unit test shows the change, and its gain was not measured.

## What is left

- Two seconds break the gate, 10 and 14 s after the silence. The links are given up at the first. At the second, by reading, every shard with a seat there rolls at once. Spreading those rolls was not tried.
- A machine that is starved can still have a storm of takeovers. That was not drilled again.

# Seeds that still fail

They fail at `dbfafe4d`, and none shows a confirmed message lost. `make replay SEED=` prints each.

| Seed | What the trace shows | Our guess |
|---|---|---|
| 84555700015057 | It showed [a starved read](a-backlog-kept-the-read-budget.md), which is mended. All 17 consumers now advance, but the seed's read budget of 132 bytes allows one entry for each round trip, 40 a second among them all, and they do not finish in 120 s. | The scenario asks for more than its settings can give |
| 1413200054855 | A broker that no client can reach does not stand aside within 90 s. Its only client dials it again and again, but looks it up just once in that time. It takes two lookups within a minute, since one may be a monitor's. | The product's, and only a stall |

Eight others are mended. One was [a wrong last ID](the-last-id-named-a-void-entry.md). Four were [a loop of snapshots](../merges.md#what-went-wrong) under merging, and two a gap in the checker that is described there. In 84555700011342, a node with a new disk and no rack was refused its own old seat, which no other node was fit for.

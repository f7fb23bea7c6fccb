# Seeds that still fail

They fail at `dbfafe4d`, and none shows a confirmed message lost. `make replay SEED=` prints each.

| Seed | What the trace shows | Our guess |
|---|---|---|
| 84555700015057 | A reader of a feed's source gets nothing, under a retention of 0 s. A slow subscription of the feed still pins the ledgers. | The checker learns of a moved start only from trims |
| 70644400000662 | A feed's last ID names a pointer that the checker has no message for. The seed may lose more disks than the promises allow. | Not traced |
| 1413200054855 | A broker that no client can reach does not stand aside within 90 s. Its only client dials it again and again, but looks it up just once in that time. It takes two lookups within a minute, since one may be a monitor's. | The product's, and only a stall |

Seven others are mended. Four were [a loop of snapshots](../merges.md#what-went-wrong) under merging, and two a gap in the checker that is described there. In 84555700011342, a node with a new disk and no rack was refused its own old seat, which no other node was fit for.

# Seeds that still fail

**None is mended.** They fail at `6266adf4`, and none shows a confirmed message lost. `make replay SEED=` prints each.

| Seed | What the trace shows | Our guess |
|---|---|---|
| 84555700011342 | After a rebuild, a node has a new disk and no rack. A closed generation names its old disk. The node does not take that seat, nobody else does, and so it never catches up. | The product's |
| 84555700015057 | A reader of a feed's source gets nothing, under a retention of 0 s. A slow subscription of the feed still pins the ledgers. | The checker learns of a moved start only from trims |
| 70644400000662 | A feed's last ID names a pointer that the checker has no message for. The seed may lose more disks than the promises allow. | Not traced |
| 5836600015119 | With merges above two generations, a shard rolls 5,800 times in two minutes, and repair never catches up. | Merges ask for rolls without end |

These fail at `dbfafe4d`, and are not traced. With merges on: 1413200010405 and 54399600049693 (a message stays owed), 1413200066135 and 1413200070359 (a node stays behind), 54399600046467 (a client cannot subscribe). Without: 1413200054855 (a broker does not stand aside).

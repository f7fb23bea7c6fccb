# A quiet cluster's uploads

**Verdict.** While a shard's open generation is small, its entries go into the restore points themselves, in one piece for the whole cluster and beat. The shard then makes no periodic roll, and uploads once an hour, or at 256 KiB. A restore writes those entries as generations of the new cluster. **This stands.**

    make cases CASES=backup/quiet-cluster-uploads-little-and-loses-nothing
    cargo run --profile soak -p sim -- --backups --seeds 3000

## The problem

A restore point could be used only when each shard had closed and uploaded the generation that it cut. So every shard with one message rolled every three minutes, and wrote a pack and a head. With the default 1,024 shards, 150 messages a second made 29 million uploads a month, of 4 KB each. Amazon prices that at $145, for data that costs $3 a month to keep. Each roll also wrote etcd twice, and added a record to be merged.

## The limit

The loss is to stay under five minutes, so something must be written at least that often. The restore points already take three requests in each beat, which is 260,000 a month. Nothing else is needed until a shard has enough for an object.

## The options

Only the chosen one was built.

| Option | Uploads a month, by calculation | Why not |
|---|--:|---|
| The pack inside its head | 15 million | It only halves them, and the rolls remain. |
| One object for each lane and period, with the closed generations of all its shards | 350,000 with six lanes | The rolls remain. An object would belong to 170 shards, which move apart, and could expire only when all their owners agreed. Every later read and merge would go through it. |
| Each point holds the whole of every small open generation | 1.7 million | It needs no protocol, but each beat would write 80 MB. |
| **Each point adds what is new** | 1.7 million | Chosen. Of those, 1.5 million are the hourly rolls. |

Pieces already belong to a series, are read back after each beat, and are deleted with their points. So the new objects need no expiry of their own, and no reader ever meets them.

## How it stays right

An owner copies each confirmed entry until a keeper says that it has it. A cut comes with those that wait, and the number before them. The keeper encloses a generation only if it has every entry that the cut names, and otherwise the point waits for the upload as it always did.

So the one new danger is a shard that never rolls while the points wait for it. That happens when a new series begins, which lacks what the last was given. The keeper therefore tells its counts before every beat, and an owner that hears a lower one than it has gone by rolls within half a period. No timer decides anything. An owner also stops when 64 KiB wait, which bounds its memory while no beat comes, and a busy shard's cost to that one copy in each generation.

A hand-over encloses nothing, since it reads back all that the disks have in any case. Nor does a cluster of up to 16 shards, whose uploads are no more than the points' own requests.

The simulator checks every enclosed entry of the points that it plans, and runs clusters that were restored from them. It plants a keeper that ignores a gap, and an owner that ignores a new series.

## Figures

A real cluster of 1,024 shards ran twenty times as fast as the default: a period of 9 s, a roll by age after 180 s, and 3,000 messages a second. So each run stands for an hour at 150 a second. Each ran once, on a busy machine.

| | Before | Now |
|---|--:|--:|
| Uploads | 40,995 | 2,392 |
| Rolls | 20,314 | 1,016 |
| Other requests | 146,420 | 13,686 |
| The restore point's age in seconds: the median; the most | 12; 15 | 1; 11 |

One of 64 shards took messages in every shard for ten periods. It made no roll and no upload, where it would have made 640 of each. It had lost its keeper before that, and a restore from its last point had every message under its ID.

A point whose shards are all quiet is usable as soon as it is written. So such a cluster usually loses 30 s with its site, and not four minutes. Around its hourly rolls, a point waits for their uploads.

## What went wrong

- The patrol reads each small generation on the disks back once in eight periods. With generations thirty times as large, the run above fetched 1,689 MB where the old build fetched 461. It now reads 8 KiB for each shard and period, which is about what it came to before.
- The look for a copy of the cluster passed over any shard whose last record was not archived, as an enclosed one is not. Reading the callers showed that before it landed.
- A cluster that is put back to earlier disks was noticed only by a generation that its store lacks, and a quiet one could go back by an hour without that sign. It would have deleted the points that had that hour. A new series now looks whether a generation was closed short of what the last point had.

## What is left

- A shard that takes over 256 KiB in a period rolls in each, as before. So from about 5,000 messages a second over 1,024 shards, there are 29 million uploads again.
- Just below that, 1.5 MB/s pass through the one keeper, and a restore may read an hour of those, which is 5 GB.
- The owners' patrol still makes two requests for each shard and period. Those read, which costs a twelfth as much.

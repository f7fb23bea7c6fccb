# Frames stay whole in memory, and go to sorted files that all generations share

**Verdict.** A node leaves each entry in its frame, and writes 32 MiB of memory at a time as one immutable file, past the page cache and in step with its intake.
At 140,000 messages a second that took the publish p99 from 7 to 11 ms down to 6, and the nodes' CPU from 10.8 µs a message to 8.3. **With the second write left out altogether, the tail is no better.**
The nodes still cost about twice what the floor's journals do. **It stands**, though entries are now [copied into slabs](one-sync-a-beat.md), and replaces the files of [the first layout](storage-layout.md) and the rewriting in [retention](retention.md).

    scripts/bench run 140000 --traffic '--topics 3750 --producer-sockets 9675 --consumer-sockets 72 --keep-alive-ms 30000'
    cargo bench -p storage-node --bench start -- --open 614
    cargo test -p storage-engine --test node -- space:: rewriting:: own_files::

## The problem

A node of a small cluster has 600 generations open. Each had a buffer, which every append found cold, and a growing file, which went through the page cache and was synced in the journal's queue.
[The first attempt](speed-first-attempt.md) built the shared files, and `git show 8087621:journal/shared-chunks.md` has its rivals for the index and for giving space back. It kept the buffers, and rested for a fixed share of the time.

**The roofline.** An entry must be checksummed twice and copied twice in user code, which is 0.2 µs, or 0.6 for a message. Beyond that, a trip to memory costs 0.3 µs on these machines if it is waited for alone.
The rest is the kernel's work for each sync, which the floor pays too. Bytes are written twice.

## What each change gained

A quiet EPYC, with five nodes on one ext4 disk, at 140,000 a second. Three alternated rounds of 4 s. The last five rows each change the row of unspaced syncs, through the switches of `810ff8db`, on the branch `wip-store-trial`.

| | Publish p50, ms | p99, ms | Storage, µs a message |
|---|---|---|---|
| A file for each generation | 3.7, 4.2, 3.7 | 10.8, 9.7, 7.2 | 10.0, 11.8, 10.7 |
| **Shared files**, whole frames and flat admission | 3.5, 3.4, 3.5 | 6.4, 5.9, 6.1 | 8.3, 8.3, 8.2 |
| ...with syncs 0.5 ms apart, and not 1 ms | 3.2, 3.0, 3.4 | 6.0, 5.5, 6.6 | 10.4, 10.1, 10.4 |
| ...with unspaced syncs | 2.9, 2.9, 3.0 | 6.0, 6.6, 5.8 | 10.6, 10.4, 10.4 |
| No second write: sorted, and thrown away | 3.0, 2.7, 3.0 | 6.3, 5.0, 6.4 | 10.1, 9.9, 10.1 |
| Each piece waits for the end of a sync | 3.1, 3.2, 3.0 | 6.1, 7.6, 6.2 | 10.4, 10.2, 10.2 |
| Pieces of 64 KiB, and not 256 | 2.8, 3.0, 2.9 | 5.2, 12.8, 5.6 | 11.2, 11.3, 11.0 |
| Pieces of 1 MiB | 3.2, 2.9, 3.2 | 56, 5.8, 6.5 | 10.0, 9.6, 9.9 |
| Data in memory | 2.2, 2.3, 2.2 | 3.9, 4.1, 3.9 | 8.1, 8.0, 7.9 |

The three changes of the second row were not timed apart. **Spacing the syncs is a real trade:** 1 ms saves 2 µs on the nodes and 1 on the brokers, and adds 0.5 ms to the median.
We chose 0.25 ms, because the median then meets its target, and the CPU meets its own with neither.

## The design

- **Memory.** An entry gets one slot of 64 bytes at the end of a list. Every 4,096 slots are sorted while they are still in the cache. A flush merges these sections, and asks for slots and payloads ahead.
- **The pace.** A flush rests 5 ms after each piece of 256 KiB, unless it has written less than one and a half times what has come since it began. So it follows any rate, and never saves up a burst. Each node's first buffer is shorter by chance, so that seats do not sort at once.
- **Fences.** For each open generation, memory knows how far the files reach in each ledger, and the last buffer stays until the next flush. A fence reads the disk only for unconfirmed entries that have left memory, from the newest group back.
- **Any job may write a chunk.** With one writer, a repair would wait half a second behind a paced flush. An index waits for the drafts of its group.
- **Old files are groups of one chunk.** Only their walk from header to header is kept, so reading, scrubbing and tidying are written once.
- **Space.** The first attempt rewrote chunks only while a quarter of the node was dead. Now one that is a third dead also goes once nothing has died in it for ten minutes, and without room to rewrite, dead runs become holes.

| Rule | Planted bug |
|---|---|
| A chunk is synced before it is named, and its name before the journal is reused. | `DraftUnsynced`, `NoNameSync`, `FlushUnpinsEarly` |
| An index waits for every chunk of its group. | `IndexOvertakesChunk` |
| A rewrite removes its sources last, and only if it could read all that is live. | `SourcesRemovedFirst`, `RewriteDropsDamage` |
| Whoever misses something while chunks are removed looks again. | `RewriteRace` |
| A fence knows what has left memory. | `FenceSkipsArchive` |

## A node that holds 3 TB

It has 120,000 chunks and 1,875 indexes, with entries of one byte, three ledgers in each generation, and a full journal. One run each, with the files' pages dropped and their inodes cached, on a busy machine.
The memory includes what filling the directory left in the same process. A start makes a sync and a read for each index in turn, so a disk that takes 1 ms for each would add about 3 s.

| Open generations | Start | Fencing them all | Surveying everything | Memory, at the start and after that |
|---|---|---|---|---|
| 38, as in a large cluster | 2.2 s | 0.04 s | 3.9 s | 143 MB, 145 MB |
| 614, as on five nodes | 2.9 s | 0.10 s | 27 s | 223 MB, 270 MB |

Memory still grows with the data: about 65 bytes for each generation in each group, and 100 for each chunk.

## What got worse

- **A deletion is only in memory** until its chunk is tidied or its index written. A restart brings it back, and the reconciler repeats it. Holes in an old file [are not reported as damage](bugs/holes-were-reported-as-damage.md) meanwhile.
- **A deleted message can stay on the disk** as long as its neighbours do, if less than a third of its chunk and a quarter of its node are dead.
- **A chunk with a damaged live entry is never rewritten**, even after repair has stored that entry again. It goes when the entry dies.
- **A generation is scattered**: on five nodes it has 40 KB in each chunk, so a scrub or a repair makes more and smaller reads.

## Wrong guesses

- *A piece should go in the gap after a sync.* It gained nothing, perhaps because five nodes shared the disk.
- *The fix for crawling repairs could follow later.* Seed 34607600000501 crawled again within 6,000. The cause was mended this time too: a read now goes on into the next group, and a pull gathers 8 MiB before it stores.
- *The simulator's tiny buffers would do as before.* With a file for each entry, a long drill scrubbed ten thousand and timed out. Drills now draw buffers 64 times as large.
- *A flush can wait until the buffer is full or the journal runs short.* With a small journal that left it no time. It now begins at a quarter of the journal. We changed that for a failure of `storage/slow-disks-and-small-generations`, which turned out to have come with a later commit.

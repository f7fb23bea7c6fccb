# All lanes send in step, and a node syncs once for each beat

**Verdict.** A busy lane ends its reading at a multiple of 1.5 ms by the wall clock. A node that has one frame waits up to 0.5 ms for the others that it expects, and listens to only one of them.
At 100,000 messages a second that halved the syncs, saved about 3 µs a message, and *lowered* the median by 0.15 ms. **It stands**, and replaces [the least time between syncs](sync-timing.md).
It needs clocks within a few tenths of a millisecond. Otherwise only each broker's own lanes share a sync. No promise rests on it, and it has been timed on one machine only.

    git show 65b04ae7:scripts/trial.py    # the switches and the driver; 9a92e027 has the later ones

## The problem

Five nodes took 14.3 µs a message, and about 35 at 30,000 a second, so the cost was fixed. Six lanes sent 12,000 frames a second at unrelated moments, which made 8,600 syncs.

**The roofline.** Alone on the disk, a write of 16 KB with its flush takes 130 µs, and 52 µs of CPU for its two wake-ups. One sync for each beat on each node is 3,333 a second, or 1.7 µs a message.
Reading and answering the frames adds about 2.5, and checking and copying the entries 1. The floor's three journals take 6 to 7.

## What each part gained

The yardstick's layout on an idle EPYC; three alternated rounds of 3 s in one cluster. The host disturbed the end of the second round.

| At 100,000 a second | Syncs, thousands a second | Journal threads, µs | All servers, µs | p50, ms |
|---|---|---|---|---|
| Before | 8.7, 8.6, 8.5 | 13.1, 12.5, 12.9 | 46.3, 47.3, 47.2 | 2.65, 2.72, 2.69 |
| The node waits; lanes as they were | 6.6, 6.3, 6.5 | 12.2, 12.1, 12.2 | 46.7, 47.6, 46.2 | 2.67, 2.83, 2.67 |
| ...and turns *begin* together | 5.2, 6.1, 5.5 | 10.7, 11.9, 11.4 | a sweep fell in each | 2.59, 2.93, 2.70 |
| ...or their **reading ends** together | 4.7, 5.8, 5.9 | 10.8, 11.3, 11.9 | 43.0, 47.9, 47.4 | 2.48, 2.67, 2.65 |
| **...with scheduler slices of 1 ms**, and not 0.2 | 4.7, 6.6, 4.8 | 10.2, 12.7, 9.9 | 42.7, 59.5, 43.9 | 2.48, 3.06, 2.48 |
| A beat of 1.25 ms, with short slices | 6.1, 7.9, 6.8 | 11.7, 13.9, 12.0 | 45.7, 55.9, 47.6 | 2.25, 2.64, 2.33 |
| A beat of 2 ms, with short slices | 3.6, 5.5, 3.6 | 9.2, 12.4, 9.3 | 42.9, 57.3, 43.2 | 3.06, 3.90, 3.04 |

At 40,000 a second the journal threads fell from 33, 34 and 34 µs to 26, 28 and 24. Fewer blocks are padded, so a byte is written 9.2 times and not 9.55.

These came later, and were timed only on busy machines, one or two runs each:

| Change | Gain |
|---|---|
| Listening to one awaited lane, in turn | None that those runs could tell from noise. By arithmetic it saves a wake-up or two in each beat. |
| A lane with eight publishing clients is busy from 1,250 requests a second, and not 5,000 | Batches of 1 KB in memory: 20,000 syncs a second became 5,600, and 34.6 µs became 28.3, for 1 ms more in the median. |
| Entries in slabs, freed in step with the intake; `crc-fast`; frames read into one reused buffer and listed on the stack | Together, the journal thread's own code fell from about 4,500 samples to 2,900 with the copies. The allocator left the profile. |
| Pieces of 512 KiB, and not 256 | The flush fell from 1.35 µs to 1.1. With 1 MiB it took 1.0, but batches on a full-speed disk fell behind. |

## Wrong guesses

- **That the second write sets the tail and the highest rate.** At 220,000 a second p99 was 21, 34 and 15 ms, and 19, 34 and 19 with the chunks thrown away. Seven of the eight cores were busy. The long stalls were [sweeps and page faults](warm-memory.md).
- **That a piece should go in the quiet part of the beat.** Now there is one, and it still gained nothing.
- **That a sync costs 110 µs**, which was the total over their number. The last one costs 58. The rest comes with each frame: a wake-up, cold caches, and a reply that must wake a lane.
- **That blocks of 512 bytes are a free way to write less.** Not built. Many disks tear 4 KiB at a time whatever they report, and an acknowledged batch would share that with the next.

## Where that leaves the other loads

`919f36ba` as `make build` makes it, on an idle EPYC. One or two short runs each, soon after a start.

| Load | Result |
|---|---|
| 100,000 a second | 39.3 and 38.3 µs, of which storage 10.2; the floor 28.5 |
| Batches of 1 KB on a disk, at 150,000, 200,000 and 240,000 | 56%, 74% and 89% of its bandwidth, with p99 of 12.4, 9.8 and 10.3 ms |
| ...in memory, at 200,000 | 16.6 µs, which is 1.87 times the floor's. The goal of 1.6 is **missed**. |
| Syncs of 2.3 ms, at 100,000 and 125,000 | p99 14.1 and 11.9 ms: **missed**. A frame waits for the running sync and then its own. Two in flight would save half a sync, but replay takes a missing batch before a later one for damage. |
| Two minutes at 150,000, with 22 rolls a second and deletion | p99 10.8 and 14.7 ms: **missed** |
| The Java auditor's `steady`, earlier and on a contended host | 81 µs, of which storage 28.5, where it was 33 to 37. The goal of 45 is **missed**. A beat of 2.2 ms saved 18 µs in one sample of 6 s. |

With a retention of seconds, tidying wrote as much as the flushes did, at over twice their CPU. We tried to let chunks that are still dying wait while a node has room in plenty.
Four tests then failed, rightly: the manual says that space comes back once a quarter is dead. It was dropped.

# Reading backlogs as fast as storage allows

**Verdict: a subscription that is quick has up to 16 reads in flight, over all the holders. Only the publishes limit how fast backlogs are read. It stands.**
`tools/peers/streams/compare` measures it.

## The problem

One topic's backlog was read at 335 MB/s alone and 102 beside publishes, and that of 100 partitions at 1,231 and 251. Twenty publishes a second made 300,000 messages take five times as long. At full size, one busy topic's backlog was the tail of every run.

## The limit

One read of 256 KiB at a time gave 335 MB/s from a disk that gives over 1,200, so each took about 0.8 ms from question to answer. A disk or a link of 1 GB/s with 4 ms of latency needs 4 MB in flight. Beyond that, the lane's thread is the limit: it checks and copies each byte several times.

## The changes

1. **No fixed limit.** `backlog_bytes_per_second` was 100 MB/s for each lane. [The background window](background-window.md) already follows the publishes' time, and in its model of a link it keeps their p99 within a fifth on links from 40 to 1,250 MB/s.
2. **The window does not wait for rare publishes.** It grew once in each tick, and a tick with few publishes lasts 250 ms. Now it grows every 25 ms unless the publishes so far have suffered. Nor do publishes count as harmed while 99% of them take under 3 ms in the broker, which is half of the gate for a client.
   While they are that quick and no slower than usual, it also forgets where it last did harm. Above 2 MB it grows by a tenth in a tick, and not by a quarter.
3. **A storage node bisects its buffers.** Each read had walked all of its ledger's buffered entries. Entries can come in any order, so a section gets a sorted index when a read first needs it. Nothing is added to an append.
4. **Reading ahead.** The depth doubles each time that a subscription has used a read up within 100 ms and must wait, and halves when it takes longer. So a slow consumer costs no more memory than before. Reads ahead take at most a sixth of the read budget, and pass through the background window like any other.
5. **Large reads take turns among the holders.** Small ones keep to one, whose cache has the rest of their run.

## Figures

Each is one run on a machine whose 32 cores had a load of over 100, with data in memory. All but the singles ran on 12 cores at a real-time priority. So only large differences count, and what reading ahead gains from a disk is not shown. "First" is the changes above without the second paragraph of change 2.

| | Before | First | Now |
|---|--:|--:|--:|
| One topic's backlog, MB/s | 605 | 648 | |
| The same beside 30 MB/s of publishes; their p99 in ms | 86; 6.4 | 406; 15, and 337; 12 | 591; 7.7 |
| 100 partitions beside those publishes | 640; 30 | | 1,285; 255 |
| 300,000 single messages, s: alone; beside 20 publishes a second | 2.7; 7.4 | 1.8; 1.9 | |
| 1,200 topics of one lane catch up, times the live rate | 3.8 | 5.8 | 11.5; 10.5 |
| The worst second's publish p99 meanwhile, against 3.1 ms before it | 5.1 | 7.5 | 5.6; 5.8 |

With 100 partitions the consumers filled the clients' six cores, where a real-time thread waits 100 ms for its turn. That probably explains the p99, but no run separates it from the broker's part.

What each change gains alone was mostly counted, and not timed:

| Change | Measure | Without | With |
|---|---|--:|--:|
| No fixed limit | MB/s of a link of 1,250, in the window's model | at most 100 | 1,070 |
| Gentler growth | p99 over that of a noisy disk alone, in the first 3 s | 3.2 | 1.03 |
| Forgetting harm | MB/s of a link of 125, in the 2 s after a hiccup | 23 | 90 |
| Bisecting | Slots visited for 1,000 entries near the end of 82,000 | 78,000 | under 3,000 |
| Reading ahead | Round trips for each read | 1 | under 0.2 |

**The price** is that quick publishes may slow to half of the gate, where they used to be kept within a fifth of their usual time. The drills `catch-up` and `short-absence` still demand that fifth, or 1 ms, and have not run since. By the last row above they may miss it on a lane whose publishes are quick. `backlog_bytes_per_second` brings a limit back.

### Beside 0.1.0, on a quiet machine

`tools/peers/streams/compare --backlog-mb 1500 --seconds 4` ran on an idle EPYC with a disk, three times each, alternately. The new build is `8c7b6835`, with a stale profile, and from before the window was made to grow within a second. The host withheld 499 s of the processors in the third run of 0.1.0, and 45 s in the second of the new build.

| | 0.1.0 | Now | Aim |
|---|---|---|---|
| 100 partitions, highest MB/s delivered | 357, 343, 110 | 462, 439, 441 | about 490 |
| ...bytes written for each | 6.1, 6.1, 6.1 | 3.2, 3.2, 3.2 | 3.3 |
| ...CPU seconds for each GB | 11.9, 12.1, 31.6 | 8.2, 8.6, 8.1 | 6 |
| ...publish p99 at half of that rate, right after the overload, ms | 1,342, 1,673, 64 | 2,546, 2,546, 2,703 | 5 |
| One topic in overload, MB/s acknowledged | 317, 289, 101 | 343, 338, 322 | |
| ...and delivered | 36, 28, 11 | 340, 340, 322 | about 550 |
| A cold backlog of 100 partitions, alone, MB/s | 1,031, 749, 990 | 1,074, 1,082, 984 | |
| ...beside 30 MB/s of publishes | 258, 220, 257 | 482, 326, 372 | 1,200 |
| ...**their p99, ms** | 3.5, 5.2, 3.7 | **14.9, 13.2, 26.6** | 10 |
| A cold backlog of one topic, alone, MB/s | 312, 240, 310 | 688, 661, 595 | |
| ...beside those publishes | 102, 106, 106 | 295, 200, 194 | 500 |
| ...**their p99, ms** | 4.2, 15.5, 4.5 | **69.6, 95.8, 5.5** | 10 |
| 300,000 single messages drain beside 20 publishes a second, s | out of time | 1.1, 2.7, 1.2 | 2 |

**Without the cap, a backlog from a real disk breaks the gate** in five runs of six, where 0.1.0 broke it in one. So the window does not yet protect publishes there. We did not separate that from [the slower syncs of kept segments](written-once.md#what-it-costs), which these publishes also meet. The p99 of seconds at half the rate is not traced either. It may be the overload's remainder, since both builds have it.

### Why publishes suffered

A trial build printed each tick of the window, beside the brokers' and the journals' histograms and the clients' collections of garbage. It ran the same backlogs on an idle EPYC. Each cell has MB/s and the publishes' p99 in ms, for each run.

| | One topic | 100 partitions |
|---|---|---|
| No backlog is read | 3.5 | 4.4 |
| As it was | 352, 5.6; 301, 9.0 | 637, 5.8; 861, **10.4** |
| ...with another collector in the clients | 229, 9.4; 224, **18.2** | 491, **22.2**; 520, 5.8 |
| ...with the data in memory, on a disturbed host | 296, **11.5**; 409, **16.8** | 902, 7.6; 971, 7.3 |
| A turn delivers 1 MB of what was read ahead | 400, 9.4; 446, 5.3 | |
| **A turn delivers 250 KB** | 420, 5.4; 387, 6.1 | |
| ...and any tick with slow publishes counts as harm | 399, 5.6; 426, 5.3 | 514, 6.1; 234, **132** |

Two causes were found, and neither was the disk.

- **A stall was taken for the usual time.** In the three runs from disk that broke the gate, the slowest of the window's usual ticks took 272, 18 and 12 ms, where the others had 1 to 3. Publishes had stalled just before the backlog was read, or in a free tick. Nothing then looked like harm, and the window grew to as much as 29 MB. One tick in twenty measures afresh, so that lasted five seconds. Now a tick that is twice as quick as a quarter of the usual ones refutes them. In the window's model that keeps p99 within 5 ms after a stall.
- **Reads ahead were delivered in bursts.** They have left the window, and Java grants 5,000 permits at a time, so one turn could send 5 MB. A publish waits for two or three turns. Now a turn hands over 250 KB while there are publishes. That also raised the rate by a quarter, because the window was less often blamed.

The last row is `1f9ad49f`. It is not kept, since a disk that is slow by itself then starves the backlog. Its one bad run had a sync of 0.1 s.

With both mended, on another idle EPYC. Three clusters each read two backlogs, and the last read its first alone.

| MB/s and p99 in ms | A cluster's first backlog | Its second | Alone | Aim |
|---|---|---|--:|---|
| One topic | 240, 7.4; 404, 5.6 | 403, 6.4; 450, 5.2; 491, 5.9 | 535 | 500, 10 |
| 100 partitions | 632, 6.2; 677, 6.4 | 260, **14.6**; 314, **19.0**; 524, 8.7 | 983 | 1,200, 10 |

So one topic keeps the gate in five runs of five, and **100 partitions still miss it in two of five**. Both aims for the rate are missed, and that disk gives under 1,200 MB/s even alone. In the two misses the window had yielded, and the journals' p99 was twice as long as otherwise. They were a cluster's second backlog, as were three of the four misses from disk above. We suspect that the first backlog is then being deleted, on a file system that discards what is freed. No run has tested that.

## Wrong guesses

- "The syncs of kept segments are to blame." These publishes are batches of 4 KB, so the journal is back on its ring within a second, and without a backlog their p99 is 4 ms. The files of expired chunks are therefore still not reused.
- "The clients' collector pauses." It took at most 9 ms in a run.
- "Any slow tick among the usual ones can be refuted." On a noisy disk that left the backlog two fifths of its link. To cap them all at twice a quick tick still cost over half, and let p99 reach 9 ms after a stall.
- "Noise on the disk will stall the window." In the model it did not. It hid the harm instead, so that the window overshot the link. What did stall it was found only by printing each tick of a real broker: one slow tick, and then seconds of slow growth beside publishes that took 0.4 ms.
- "The window can tell a full link by how full it is itself." A tick's fullest moment varies too much. With a threshold of a tenth the rate fell to 21 MB/s, and with a fifth nothing changed.
- "Reads ahead can use whatever budget is free." With a small budget they then passed another subscription's read that had waited, and starved it. An older test caught that.
- "Reads of 2 MiB would do." They were slower, since nothing overlaps them and each is handled in one piece.

## What is left

- Only a subscription's entries in their order are read ahead. A compaction's pass, a table's blocks and delayed messages still have one read at a time.
- While others wait for the window, a subscription has one place in its queue, and so starts one read in a turn.
- A storage node fetches each run of 64 KiB by itself, and opens its file each time.
- Go's reader still takes 106 ms to open. It waits for its first ack, which is the only sure proof that its application has taken a message. A grant that padding draws would come sooner, but can leave the client before the reader has noted the message. The 485 ms after a seek are a round trip for each entry, which keeps that client's queue empty. Neither is a guessed wait, and we found no cheaper proof.

# Reading backlogs as fast as storage allows

**Verdict: a subscription that is quick has up to 16 reads in flight, over all the holders. Only the publishes limit how fast backlogs are read. It stands.**
`tools/peers/streams/compare` measures it.

## The problem

One topic's backlog was read at 335 MB/s alone and 102 beside publishes, and that of 100 partitions at 1,231 and 251. Twenty publishes a second made 300,000 messages take five times as long. At full size, one busy topic's backlog was the tail of every run.

## The limit

A read of 256 KiB takes about 0.7 ms from the broker's question to its answer, so one at a time gives 350 MB/s, whatever the disks can do. A disk or a link of 1 GB/s with 4 ms of latency needs 4 MB in flight. Beyond that, the lane's thread is the limit: it checks and copies each byte several times.

## The changes

1. **No fixed limit.** `backlog_bytes_per_second` was 100 MB/s for each lane. [The background window](background-window.md) already follows the publishes' time, and in its model of a link it keeps their p99 within a fifth on links from 40 to 1,250 MB/s.
2. **The window does not wait for rare publishes.** It grew once in each tick, and a tick with few publishes lasts 250 ms. Now it grows every 25 ms unless the publishes so far have suffered. Nor do publishes count as harmed while 99% of them take under 3 ms in the broker, which is half of the gate for a client.
3. **A storage node bisects its buffers.** Each read had walked all of its ledger's buffered entries. Entries can come in any order, so a section gets a sorted index when a read first needs it. Nothing is added to an append.
4. **Reading ahead.** The depth doubles each time that a subscription has used a read up within 100 ms and must wait, and halves when it takes longer. So a slow consumer costs no more memory than before. Reads ahead take at most a sixth of the read budget, and pass through the background window like any other.
5. **Large reads take turns among the holders.** Small ones keep to one, whose cache has the rest of their run.

## Wrong guesses

- "Reads ahead can use whatever budget is free." With a small budget they then passed another subscription's read that had waited, and starved it. An older test caught that.
- "Reads of 2 MiB would do." They were slower, since nothing overlaps them and each is handled in one piece.

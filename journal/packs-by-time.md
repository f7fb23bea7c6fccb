# Packs that a feed can read

**Verdict.** Where a shard has a feed, a pack is a table. A column holds a few neighbouring ledgers in 1 MiB, and is cut by time into blocks of 32 KiB. A feed fetches 1.04 to 1.24 bytes for each that it delivers, and one vehicle's history still takes two requests for a generation. No format changed. **This stands.**

    cargo test -p pack --test layout -- --include-ignored --nocapture
    make cases CASES=archive/feed-is-fetched-once

## The problem

Packs were sorted by ledger, and a feed reads by time. Each of its reads took a few entries from every block of the generation, so it needed the whole generation in the cache. The fleet's generations have 135 MB, and a lane's cache has 128 MiB. A real cluster fetched 49 bytes for each that it delivered, at 2 MB/s, and a service that was 24 minutes behind never caught up.

## The limit

A generation is a matrix of topics and time, and one layout must serve both its rows and its columns. If a feed may hold a 32nd of it, then either a topic's reader visits 32 places, or it fetches its neighbours' entries too. A request costs as much time as 2 MB of transfer, and within a region only requests cost money. So we spend bytes to save requests.

At 30 ms a request, 100 MB/s need 3 MB under way, which is less than one row of the fleet's generation.

## The options

All three were built, and read through the real cache of 128 MiB. Each shard has 1,950 vehicles of uneven traffic and messages of 256 bytes, and the feeds take turns with reads of 256 KiB. The figures are counts, so they do not depend on the machine.

| A lane's shards and generations | 1 of 135 MiB | 8 of 58 MiB | 8 of 135 MiB | 100 of 4 MiB |
|---|--:|--:|--:|--:|
| **Bytes that a feed fetches for each** | | | | |
| Sorted by ledger, as before | 553 | 240 | 539 | 16.6 |
| Slices of 4 MiB of time, each sorted by ledger | 1.04 | 1.04 | 1.04 | 16.6 |
| Columns | 1.04 | 1.15 | 1.06 | 1.24 |
| **Its requests for a MiB** | | | | |
| Sorted by ledger | 289 | 128 | 298 | 8 |
| Slices | 0.5 | 0.5 | 0.5 | 12 |
| Columns | 16 | 17 | 33 | 15 |
| **One vehicle's requests, and KiB, for a generation** | | | | |
| Sorted by ledger | 2; 301 | 2; 156 | 2; 301 | 2; 144 |
| Slices | 35; 4,681 | 16; 2,045 | 35; 4,681 | 2; 144 |
| Columns | 2; 1,350 | 2; 1,267 | 2; 1,350 | 2; 987 |

The first row is with the new reader, whose gathers may take more blocks, but with 80 MiB for blocks.

Slices are the obvious design, and best for a feed on a few large shards. They lose twice. A vehicle's requests grow with its neighbours' traffic. And a feed needs a slice of every shard at once, so they fail again where a lane has a hundred shards, which is any small cluster. With columns, what a feed holds is a 32nd of what the lane takes in three minutes, however that is spread. Slices also need the order of time before the upload reads anything. Columns need it only within one pack, so the upload is as it was.

The price is that a vehicle fetches five to eight times the bytes, and that a feed makes small requests. By calculation, one service that catches up on six hours of the whole fleet makes 250 to 500 million, which Amazon prices at $100 to $200. A shard without a feed gains nothing, so it keeps the old layout.

Two options were only reasoned about. A second copy in the order of time doubles the bucket. Fetching a whole generation and pinning it needs more memory than a lane has.

## What else it took

- **Reading ahead along the columns.** A column's blocks are neighbours, so a feed with more memory fetches more rows in each request. With one shard it takes two rows, and with eight large ones it takes one.
- **One cache for heads and blocks.** With a fixed quarter for heads, 100 small generations fetched 1.67 bytes for each, because their heads evicted each other. A head now lists up to 62,000 runs, and takes 1.5 MB of memory.
- **Sections of a volume's pages.** A gather in a volume read and decoded one page for each of its thousand ledgers, one after another, and a page has up to 50 KB. It now keeps what they say of 32 generations. In a volume of five generations, a feed fetches 1.05 bytes for each.

## In a real cluster

The trial that found the problem had one generation of 160 MB and a Python consumer. It now fetches 1.1 bytes for each and not 49, at 32 MB/s and not 2.

For the speed, one lane served four shards of 1,950 vehicles with generations of 58 MB, and took 4,500 publishes a second meanwhile. The store was in memory, and took 30 ms for a request and a second for each 80 MB. `ledgerline bench` consumed. Each row is one run, with priority on a shared machine. The release build had no link-time optimisation. The newest generations were still on the disks, which is why some rows fetched less than they delivered.

| Messages | MB/s | Times the live rate | Bytes fetched for each | The broker's µs for each | Publish p99, ms |
|---|--:|--:|--:|--:|--:|
| 256 bytes, the build for tests | 33 | 29 | 0.75 | 9 | 5 to 9 |
| 256 bytes, release | 42 | 36 | 0.98 | 8 | 6 to 15 |
| 1,000 bytes, the build for tests | 72 | 16 | 1.01 | 18 | 5 to 10 |
| 1,000 bytes, release | 93 | 21 | 1.01 | 14 | 4 to 15 |
| The same, with more on the disks | 126 | 28 | 0.87 | 12 | 6 to 12 |
| The same, written at once after the feed's declaration | 74 | 17 | 9.64 | 18 | 5 to 25 |

A shard learns that it has a feed at its next look, which comes within five seconds. In the last run it wrote its first generations in that time, so they probably had the old layout. The other release runs waited seven seconds.

**The aim of 100 MB/s for a lane is missed** wherever all came from the bucket, and the publishes' p99 passed 10 ms in some seconds. At 256 bytes that would be 2.6 µs for a message, and the broker was using more than one core, so the bucket is no longer what limits it. While a subscription had one read at a time, and backlogs had a cap, the first row was 8 MB/s.

## Taking turns

A subscription that is behind needs its row in the cache for as long as it reads that row. When more read at once than the cache has rows for, each loses its row between two reads. So a lane now admits only as many as half of its cache has two rows for (`topics/src/shared/feed_turns.rs`). A turn ends after eight times that size, after 4 s, or after half a second without a read, and the namespace with the fewest turns goes next. While the rows fit, nobody waits.

We first meant to do this at the cache, which knows each row's true size. But a read that waits there already holds its part of [the background window](background-window.md), and would have blocked the reads whose turn it was. So it is done before the window, with a size that is reckoned from the record.

`archive/feeds-take-turns` reads 800 MB in 16 shards through a cache of 16 MB. In one run each on a very busy machine, it fetched 1.26 bytes for each in 29,000 requests, and without turns 7.55 in 148,000. The simulator's seeds do not reach a wait, so unit tests and that case are all that check it.

## What is left

- Generations that were uploaded before level 2, or in the first five seconds of a feed or of a new owner, keep the old layout.
- Subscriptions that are at the same place take turns too, although they could share their rows.
- The head is a quarter of what a vehicle fetches. Its runs could take a third of their bytes in a new format. A generation of 135 MiB costs that reader 6 ms of processor time, so a day takes 3 s.

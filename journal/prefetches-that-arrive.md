# Prefetches that arrive

**Verdict.** The lanes asked for their memory in time, but the processor dropped many of those requests. They now ask for the second level of cache, and not the first. That took 12 to 24% off a lane's own code on one busy machine, and **nothing that we could measure on another**. A topic's state has not been packed into a few lines, and the aims of 0.8 of the floor's rate and 1.2 times its CPU are not shown.

## How we knew

We set out to lay a topic's hot state out anew, and first sorted a profile by inlined function and source line. Its busiest lines were the first reads of a subscription, a consumer and a shard, although each had been prefetched a microsecond earlier. A better layout would not have helped with that.

A small C program then did what a batch does. It asks for the lines of 16 items at random places in 512 MB of huge pages, and then reads each line in a dependent chain. These are ns for each item, asking plus reading, on a busy EPYC of family 25.

| An item is | Into the first level | Into the second | Plain loads |
|---|--:|--:|--:|
| 1 piece of 16 lines | 186 + 1,159 | 88 + 119 | 309 + 72 |
| 1 piece of 64 lines | 427 + 2,775 | 310 + 730 | 917 + 414 |
| 16 pieces of 4 lines | 878 + 1,960 | 433 + 503 | 1,401 + 326 |
| 64 pieces of 1 line | 1,025 + 1,961 | 695 + 1,393 | 2,215 + 614 |

So most lines that were asked into the first level never came. We suppose that a request is dropped when the core's two dozen places for misses are taken; the machine has no counters that could show it. [The earlier roofline](flat-path.md#the-roofline) timed only one step of a few chains, and so did not see this.

## What the hint gains

Two clusters side by side differ by a fifth on a busy machine. So we changed the one byte of each of the 7,185 prefetch instructions inside a running broker of `1ecf8a5c`, built with its profile, back and forth every 0.3 s. Each row is one run of 15 s with one lane, 171 shards and three subscriptions. The figures are the lane's µs in user mode for each message, with their standard errors. The machine's load was over 100, which about doubles them.

| Traffic | First level | Second level |
|---|--:|--:|
| 625 topics, 8 sockets, 40,000 a second | 13.9 ± 0.3 | 10.5 ± 0.5 |
| 1,250 topics, 3,200 sockets, 14,000 a second | 25.4 ± 0.7 | 22.3 ± 1.1 |
| 50,000 topics, 48 sockets, 18,000 a second | 31.4 ± 1.8 | 26.4 ± 1.0 |

**Another EPYC showed no gain.** There, clusters of builds without a profile ran side by side, three times for 5 s. Its host withheld 100 to 170 s of the processors in each run of 69 s, most of the lanes were saturated, and we did not note its family. These are the same µs.

| Traffic | Before | The hint alone | All the changes below |
|---|---|---|---|
| 625 topics, 1,612 sockets | 14.8, 10.0, 21.4 | 14.8, 10.0, 21.7 | 15.4, 9.7, 21.2 |
| 625 topics, 8 sockets | 8.9, 5.9, 6.9 | 8.8, 6.7, 6.7 | 8.8, 5.9, 7.2 |
| 50,000 topics | 19.4, 15.9, 18.2 | 18.3, 17.5, 18.8 | 19.0, 16.2, 19.0 |
| A feed of 25,000 topics | 14.0, 14.7, 14.0 | 14.4, 15.2, 14.1 | 13.9, 15.3, 13.8 |

## The other changes

A trial build had a switch for each, which was flipped inside the running broker every 0.2 s. It was built without a profile, and ran for 45 s on the busy machine. The table has the lane's µs in user mode with that change **off**. Each figure's standard error is about 0.5, 1.0 and 0.8 in the three columns.

| Off | 625 topics | 50,000 topics | A feed of 25,000 |
|---|--:|--:|--:|
| Nothing | 13.2 | 30.8 | 17.8 |
| Every confirmed entry is prefetched, and not only a shard's first 16 actions (`548ad913`) | 12.8 | 31.3 | 19.8 |
| Routes and attachments are fetched in short loops of their own | 13.1 | 30.4 | 18.6 |
| A producer's name has a pass of its own (`98609bd8`) | 13.2 | 30.8 | 17.7 |
| A subscription's saved fields lie side by side, and a commit fetches only those | 13.2 | 32.9 | 19.1 |
| The first loan and the tail cache's first entry lie inline (`54b011ab`, `7632d7a0`) | 12.8 | 31.7 | 17.7 |
| All five | 13.3 | 33.1 | 19.1 |

Together they may gain 7% with many topics, which is under two standard errors, and nothing with few. **No single one is proved.** The second machine showed no gain from any of them either, to within 0.2 to 0.8 µs. They stay because none showed a loss, and each saves an allocation or a miss that a profile had shown. With 50,000 topics a broker had 476, 483 and 479 MB resident, where it had 492, 492 and 491.

Three more were made for a line of the profile, and were not timed. A feed's message is appended without a second handle on its body, which cost an allocation. An ack's ids are read in place. The census walks a busy topic's own names, and not all the producers of its shard.

## What gained nothing

| Trial | Result |
|---|---|
| Batches of 8, 32 or 64 in place of 16, changed inside one process | 12.4, 12.5 and 13.0 µs beside 12.3, each ± 0.2 |
| Each thread keeps 256 KB of freed blocks of a size, and not 16 | 12.4 beside 12.3 |
| The program's code on huge pages | No difference, on either machine |
| An emptied tail cache frees its block at once, for the next topic to use (`97476d49`) | Not timed. It allocates for each message, so the first entry went inline instead. |
| Not prefetching through the pointers of empty lists | Not built. Such a prefetch takes under 1 ns. |

## Left undone

- **Mimalloc splits huge pages.** When part of a range that it means to give back has been taken again, it gives back the rest in pieces of 64 KB. With 50,000 topics, 7 to 35% of a broker's memory was then on small pages. Never giving memory back left it all on huge pages, but showed no gain on the second machine, and would keep the memory of every burst.
- **A commit after an ack visits the whole topic.** Commits are about a seventh of a lane's own time with 50,000 topics. Visiting only the subscription might halve that, but it changes when the lazy parts are saved, which the audit of marks does not check.
- **A message still touches some 400 lines**, by a count of the fields that its five steps ask for. Once they arrive, asking for them is a fifth of a lane's own time, and the rest is spread over more than 2,000 lines of code. With 48 topics, whose memory is all in the cache, a message was about 5 µs cheaper at `c27398b7`. No layout can gain more than that.
- **Go's reader was left as it is.** Its first 106 ms wait for the client's first ack, and the 485 ms after a seek are a thousand round trips that each wait for a grant. Both waits are for [evidence](bugs/go-reader-drops-an-entry.md) already. A grant could stand in for that first ack, at the price of 500 messages of padding for each reader that opens.

## Wrong guesses

- **That the misses were of memory that nobody had asked for.** They were of memory that had been asked for in vain.
- **That a gain on one EPYC is a gain on the next.** We had announced 1.7 µs before the second machine was measured.

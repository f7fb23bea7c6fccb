# A backlog's pace follows the publishes' latency

**Verdict.** A backlog is read at a pace that follows the publishes' time in the broker. That halved their p99 during a catch-up, and still misses the limit. **It was replaced by [the background window](background-window.md).**

The order in which reads take their turns has since changed: see [one rule](one-rule.md#the-queue-of-backlog-reads-did-not-follow-the-rule).

## The problem

On one machine, a catch-up was held back by two things: a fixed pace for each lane, and storage nodes that give way when their
journal slows. On separate machines, with 4 brokers at 100,000 messages a second, a subscription came back from a pause and
publish p99 went from 22 to 324 ms. The disks were idle, so nothing gave way. What was full was the broker's network link.

## Options

A subscription reads 1.8 GB while 25.6 MB/s are published. Old and new ran alternately. Quiet seconds had a p99 of 20 to 35 ms.

| Option | Reads at | Publish p99 meanwhile |
|---|---|---|
| The fixed pace | 4.3 and 4.1 times the live rate | 96 and 82 ms |
| A lower fixed pace | not built: right for one network, and wasteful on any better one | |
| **Follow the publishes' mean time in the broker** | 2.6 and 2.6 times | 56 and 40 ms |

That time includes the trip to the storage nodes, so it rises whether the thread, the link or the disks are full. The pace starts at
2.5 times the live rate, rises by a quarter every 250 ms while the time is as usual, and falls by 40% when it is not. A time that
lasts for five minutes becomes the usual one. Otherwise three subscriptions that need three times the live rate could be held at 2.5 for ever.

## What went wrong

- The first design changed only the rate at which reads were booked. But every waiting read had already been given a time, up to 13 s
  ahead, so a change would have taken that long to act. A read now holds a place in bytes, and works its time out again when it wakes.
- The first second is still bad (100 to 200 ms), with either pace. What is in the tail cache, and backlogs under 128 KiB, are not paced,
  and thousands of subscriptions ask for theirs at once.
- On these machines the pace stays at its floor, and the limit of 1.2 times the quiet p99 is still missed.

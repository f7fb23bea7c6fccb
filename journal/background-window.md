# The background window

**Verdict: backlogs are read through one window for each lane, which follows the publishes' time and always has room for twice what the readers are owed. It stands.**
`make drills DRILLS='catch-up short-absence drain'` measures it. Its fixed limit [has since gone](reading-ahead.md), and it grows more readily.

## The problem

[The earlier pace](backlog-pace.md) was a rate, changed four times a second. It bounded nothing that was in flight, so answers that bunched were handled in one turn. It never fell below 2.5 times all of the lane's publishes, and passed
every backlog under 128 KiB at once, although thousands of them come together. And it took five minutes to learn that a disk had become slower.

## The roofline

A publish waits behind whatever of a backlog is in its thread or on its link. To stay within a fifth of 5 ms, that is 1 ms of either: 125 KB of a gigabit link, or some hundreds of small entries. So reads must be small and evenly spread,
and the link must have room.

## Options

One broker, three storage nodes and 1,200 topics, with data in memory. Each is one run on a machine that was oversubscribed, so only large differences count.

| Option | 10,000 messages a second and 500 MB to read, all through one gigabit | 14,000 a second, and 12 s of them to read |
|---|---|---|
| The earlier pace | 27 MB/s; p99 of 13 to 80 ms in each second, after 6 | 1.2 s; a median of 28 ms in the first second, after 4.4 |
| A window that follows the publishes alone | | **Never:** 2 MB/s, while 3.6 were published |
| **The same, with room for what is owed** | 28 MB/s; 4.9 to 8.4 ms, after 4.7 | 2.5 s |

- **A window alone cannot slow a reader down enough.** One read of 64 KiB at a time is 200 MB/s on a quick network. So starts are also spread, a window in 20 ms.
- **Doubling and halving** was not built. It would spend every other tick at twice what does no harm, and a p99 sees that.
- **Growing by 5% a tick** gave 1.35 times the quiet p99 in the tests' model of a full link. So the window grows by 1.5% near the size that last did harm.
- **Equal turns** were not kept. Among 1,200 topics the busiest has 50 times the mean rate, and its reader would lose ground until the others were done.

On a quiet machine, three runs of `short-absence` had 1.11, 1.09 and 1.00 times the quiet p99, and their slowest readers 2.4, 2.9 and 2.4 times the live rate.
One run of `drain`, on a busy machine and with an earlier sizing, used 83% of the spare capacity.

## Wrong guesses

- "No floor is needed, since a floor adds load when there is no room." What is usual is measured without the readers' deliveries, so merely keeping up looks like harm. The floor is a window too: when turns grow long, it yields less.
- "What a reader is owed can be taken from its ledger's mean size." A backlog of large messages before small ones made the floor five times too high, and p99 was 60 ms.
- "A window that the rate cannot fill is harmless." It grew to 32 MiB, and then needed ten ticks to have any effect.

## What is left

A read leaves the window when it is answered, and not when the consumer's socket has sent it. Deliveries from the tail cache are not counted. A lane sees only its own publishes, and not how long they waited in a socket.

# Counting what is dropped

**Verdict: entries are counted exactly, by one function, and every count of messages or bytes is called an estimate. This stands.**
The code is `Topic::loss_in` in `topics/src/topic/drops.rs`, and the simulator's check is `sim/src/check/drops.rs`.

## The problem

A subscription reported how many *messages* a limit or an operator had dropped from it. A batch's number of messages is known only while its size is kept by itself, and [sizes are summed](one-backlog.md) as a backlog grows.
Three fixes each made the sums end at one more kind of boundary, and each left a narrower case: [a limit that is set later](bugs/a-new-limit-miscounted-its-drops.md), an ack inside a sum, [a part of a table](bugs/a-skip-counted-offsets-for-rows.md).
About 2 in 100,000 seeds failed on a count that was too low. None could fail on one that was too high, since the checker had no upper bound, and so nobody saw that [aborted messages were counted](bugs/a-resets-drops-went-uncounted.md).

## Options

| Option | Why not |
|---|---|
| More boundaries between sums | A seek or an ack can put a cursor anywhere, so no set of boundaries is enough. |
| Read the entries before each drop | A time to live would read a whole backlog from disk or from the bucket only to count it, and a reset would wait for that. |
| Keep each batch's count | One to four bytes for each entry of a backlog of any length, in memory and in every snapshot. |
| **Count entries, and call the rest estimates** | Chosen. The cursor and the set of aborted entries give that count without any size. Pulsar's `msgBacklog` counts entries too. |

Only the last was built.

## What it is

The count is the offsets that a cursor is moved past, less those that were wholly acked or void. Where both of those sets are mixed in a stretch, the stretch is halved, so the usual drop costs two look-ups.

For a view, the offsets include those whose entries compaction has replaced. To count only rows, a clearing or a reset would have to read the table first. With one rule, the count always rises by as much as `msgBacklog` falls, but for aborted entries.
A skip by a count reads the rows anyway, so its estimate of messages is exact.

Level 1 has no record for this count, and a count that a takeover forgets would not be exact. So it is reported as `null` until the cluster is at level 2, and begins there.

## What it costs

The sums no longer end at each span of the timeline, or at each ledger unless they have gaps. So the estimate of expired messages among unlike batches, which was exact in the usual case, can now be off by a sixteenth of the backlog or 16 messages.
Single messages and like batches are still counted rightly. The boundary for gaps stays, since a backlog limit needs their bytes.

## How it is checked

Plain equality is not possible from outside: an ack without a receipt may or may not have applied, and one that arrives after a limit is reached may or may not have won. The checker leaves exactly those entries open, and early chunks, and bounds the count from both sides.
With none open, that is equality. A subscription that has sought gets only the lower bound, since it can lose an entry twice. The planted bug `acked-counts-as-dropped` shows that the upper bound bites.
Aborted entries and tables are checked by directed tests in `pulsar/src/tests`, since the simulator's plain topics have neither.

The checker also excused a subscription's gap wherever retention *might* have moved the topic's start inside a ledger that stays. It now reads the start from the state ledger (`sim/src/check/starts.rs`), and excuses only what lies before that. Two of 7,000 seeds need the excuse.

# Any number of delayed messages

**Verdict.** A lane tracks as many delayed messages as its memory allows, and finds the others by reading them again, so any number may wait. **This stands.**

## The problem

A Shared subscription kept each delayed entry in a sorted set, and stopped reading at a million. An independent audit showed that
undelayed messages then stopped too, and so did delayed ones that were due sooner. The limit was for each subscription, so it bounded
nothing for the lane. Every takeover, and every time that the last consumer left, read them all again. And if delayed and undelayed
messages alternate, each delayed one is a hole in the cursor.

## The options

All are measured in `09aadd7` (`crates/shard/src/topics/tests/trials.rs` in that commit), with ten million messages whose times are scattered over a day.

| | Memory for one subscription | For a hundred |
|---|--:|--:|
| The old set, with its limit lifted | 415 MB, measured | 100 times that |
| An exact index packed into six bytes an entry, in the manner of Pulsar's in-memory tracker | 82 MB, measured | 100 times that |
| **An index that may forget** | Never above its million entries of 24 bytes, plus their lists' spare room | The same |

The first two were built only as data structures. A fourth, writing the index to storage as Pulsar's bucket tracker does, was only
reasoned about. It needs a new kind of ledger with its own recovery and trimming, to store what the topic holds already.

## The design

The topic is the full record, since each entry carries its own time. The index (`delay_index.rs`) cuts the delayed entries into
blocks of 1,024. Over its allowance, each block keeps the entries that are due first, and of the rest only the earliest time. When that
time comes, the block is read again. Entries leave strictly by time and offset, so chunks and keys keep their order. The lane has one
budget, `delayed_entries_max`, which the subscriptions with delays share equally.

Forgetting costs reads. With 200,000 messages, delivered one by one:

| Entries read for each that is delivered | Room for all | Room for a tenth |
|---|--:|--:|
| One fixed delay, so that they fall due in order | 1.0 | 1.9 |
| Scattered times | 1.0 | 21.9 |

The number of read requests stayed at 1.00 for each message in all four. The delays have a read of their own, so undelayed entries
never queue behind it.

**Takeovers.** Every 5 s a subscription with over a thousand delays saves up to 128 *stretches*, each of which says that all unacked
entries in a range are delayed until at least some time. Only a seek can make that false, so the list may be stale or lost at no risk.
For ten million it took 977 bytes, and the next owner delivered an undelayed message behind them after one read.

**Holes.** The cursor keeps full words of 64 acks as runs, and other words as bits. Ten million holes, one at every other entry:

| | Memory | In a snapshot |
|---|--:|--:|
| A range for each, as before | 370 MB | 78 MB |
| Words | 13 MB | 4 MB |

A lone hole now costs a word and a run, twice what it did. A roaring bitmap was only reasoned about: this way the stored form stays ours.

## What is still slow

- A subscription reads a delayed entry once to learn its time. A consumer that first attaches behind ten million of them catches up
  at the speed of any backlog.
- Messages with scattered times take one read each, one at a time, until they fall behind. The further behind they are, the more
  of them [share a read](bugs/overdue-delays-drained-slowly.md).
- After a takeover, each stretch that may hold something due is read before the next delayed message goes. With scattered times that are
  falling due, this is all of them, once. Undelayed messages do not wait for it.
- With thousands of subscriptions that each have very many scattered delays, the shares are small and the blocks large, and rereading
  grows in proportion. It is paced like any backlog.

## Rejected on paper

The first design forgot everything beyond one time horizon. With scattered times every block then needs reading at the same moment,
when the horizon arrives. Keeping the first few of each block spreads the reads out.

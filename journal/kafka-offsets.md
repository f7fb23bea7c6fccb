# Offsets for Kafka's clients

**Verdict: every new topic writes an index into each entry. Where messages may have been lost, the count leaps to the most that any history of its shard can have reached by now. It stands.**

## The problem

Kafka's clients name a message by one number, and subtract such numbers to learn a lag. An entry's offset counts batches, so it
cannot be that number. The code calls the second number an *index*. Applications keep indices in their own databases, so an index
must never name two messages, whatever happens to the cluster.

## The options

The first three were tried with stock clients, behind a proxy that gave a real Kafka such offsets.

| Option | Result |
|---|---|
| `offset << 20`, plus the place in the batch | Connect fails. `kcat -e`, a restore of Streams and a bounded Flink job hang. A group that has read all shows a lag of millions. |
| The same, with an empty batch over the last gap | Those work, but a real lag is still a millionfold, `kcat -o -10` gives nothing, and five of librdkafka's tests fail. |
| Consecutive, written into each entry | Everything works. **Chosen.** |
| Consecutive, from milestones in the state ledger | Not built. A reader would count on from a milestone, but it is never sent aborted entries, and one lost entry would shift all that follow it. The state would also grow with the backlog. |

Writing an index copies the entry, so at first a topic did that only from its first Kafka client on. Its earlier entries then had a
million offsets each, [which real clients cannot bear](bugs/kafkas-offsets-were-too-sparse.md). So it is now the default.

That costs the main job nothing that we can measure. These are the servers' microseconds for a message, in three alternating runs of
`scripts/bench run` on a quiet machine with 32 cores, at `b7a647cf`. All held the gate. Each entry is 11 bytes larger.

| Traffic | Without indices | With them |
|---|---|---|
| 100,000 a second from 1,500 sockets | 40.8, 40.4, 41.3 | 46.4, 39.7, 39.2 |
| 400,000 a second from 16 sockets | 15.6, 14.7, 14.2 | 14.5, 14.6, 14.8 |

The highest rate was not measured, nor were large batches, of which every byte is now copied once more.

## What the first design got wrong

- **An entry without an index was to have `offset << 20`, and a count that a loss had destroyed was to go on from there.** A salvage
  numbers a chain from its oldest surviving ledger, so offsets can fall, and an index would have named a second message. Instead a
  salvaged topic counts all its entries anew, beyond a [leap](#how-far-the-count-leaps). Its readers then get them again, just as its
  subscriptions do.
- **An index below the topic's start was to be out of range**, as in Kafka. But aborted messages leave gaps, and retention takes them
  as soon as they are passed. A reader that had missed nothing would have been sent to the end, which is the default of Kafka's
  clients, and would have skipped messages. So such a reader goes on at the oldest message that is kept.
- **Each chunk was to take an index.** An early chunk takes none, so large messages leave no gaps either.
- **The index was to be recognised by its last bytes**, as a mark is. A key can end in any bytes, so the field is parsed.

## How far the count leaps

What was given out in a lost history is not known, so a leap needs a bound on it.

| Bound | Verdict |
|---|---|
| The top bits of an index come from the generation's number, so each leap is 2⁵² or more | It was so at first. It needs no record and no clock, but offsets pass 2⁵³ at the first restore. |
| A topic reserves indices in its state before it uses them | A restore undoes the later reservations too. |
| A multiple of the topic's own rate so far | It is a guess, and a burst would give an offset out twice. |
| A fixed pace, times the time since the state was last written | Built, and broken by a tester. An older backup leaps further than a newer one, so offsets fell when the newer was restored second. |
| A fixed pace, times the time since the shard began to count | **Chosen.** The pace is 2²³ a second, and a producer is held up if its topic would pass that. |

The place to which a topic leaps then depends only on the clock, so a later restore lands beyond every earlier history. It stays below
2⁵³ for thirty years. The price is that an old cluster's first leap is long, although little may have been lost.

A shard's state records its *era* and how far it has leapt, and each topic which leap it has last made. So no topic need be
written at a leap. The era changes at the shard's own accepted losses, at a restore, at a roll call that ends without its nodes, and
when a storage node comes to a roll call on copied files. The generations' numbers also leap at a rebuild of etcd, and with the clock
at cold starts. The roll call's record counts those leaps as idle if nothing can be lost, so the count goes on without a gap.

Where no state is left, as at a salvage, the count goes on from the pace times the time since 2026, or from well beyond the highest
index in what can still be read. A shard that an earlier build has taken to 2⁵² or beyond stays there.

**What is left.** A backup from before a shard's first topic leaps further than a later one. A salvaged
topic's entries are spaced, although they may carry their indices. A copy is recognised only by a new directory. A leap at every
cold start would cover that, and would give every cluster that is switched off at night a gap of 10¹¹ each morning.

## What it endangers

A takeover fingerprints the entries beyond the checkpoint, to know their resends. With the index in them, every resend was stored a
second time (the planted bug `fingerprint-covers-index`). So the replay removes the field. It does so in every topic, since a recovery
may keep an indexed entry and lose the record that began the count. A producer's own field of that number is therefore removed as
it arrives.

The record that begins a count names the first indexed entry, and is written only once all before that are confirmed. No client learns
an index until the record is confirmed too. That costs the first Kafka client of a topic one more sync.

## Finding an index

The search first guesses that no entry is a batch, which is right for most topics of devices. It then interpolates and bisects in turn.
Among 300 entries of 1 to 90 messages it never took more than 16 reads. It looks at the first entries of the last three ledgers, and at the first on the disks, before it goes back beyond them.
A lost entry has no index, so the search reads on to the next.

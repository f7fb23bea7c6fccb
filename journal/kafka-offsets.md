# Offsets for Kafka's clients

**Verdict: a topic that has Kafka's clients writes an index into each entry, and the count leaps to a new era wherever message IDs leap. It stands.**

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

Writing an index copies the entry and checksums it twice, so a topic does that only from its first Kafka client on, or from its
creation where the brokers serve Kafka's protocol. Any other topic pays two tests of a pointer for each entry.

## What the first design got wrong

- **An entry without an index was to have `offset << 20`, and a count that a loss had destroyed was to go on from there.** A salvage
  numbers a chain from its oldest surviving ledger, so offsets can fall, and an index would have named a second message. Instead the
  top bits of an index are an *era*, which comes from the generation's number. Accepted losses and restores raise that number by
  different amounts, so they never share an era. A salvaged topic counts all its entries anew, in the new era. Its readers then get
  them again, just as its subscriptions do.
- **An index below the topic's start was to be out of range**, as in Kafka. But aborted messages leave gaps, and retention takes them
  as soon as they are passed. A reader that had missed nothing would have been sent to the end, which is the default of Kafka's
  clients, and would have skipped messages. So such a reader goes on at the oldest message that is kept.
- **Each chunk was to take an index.** An early chunk takes none, so large messages leave no gaps either.
- **The index was to be recognised by its last bytes**, as a mark is. A key can end in any bytes, so the field is parsed.

## What it endangers

A takeover fingerprints the entries beyond the checkpoint, to know their resends. With the index in them, every resend was stored a
second time (the planted bug `fingerprint-covers-index`). So the replay removes the field. It does so in every topic, since a recovery
may keep an indexed entry and lose the record that began the count. A producer's own field of that number is therefore removed as
it arrives.

The record that begins a count names the first indexed entry, and is written only once all before that are confirmed. No client learns
an index until the record is confirmed too. That costs the first Kafka client of a topic one more sync.

## Finding an index

The search first guesses that no entry is a batch, which is right for most topics of devices. It then interpolates and bisects in turn.
Among 300 entries of 1 to 90 messages it never took more than 16 reads. A lost entry has no index, so the search reads on to the next.

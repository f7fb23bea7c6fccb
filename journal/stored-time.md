# When a message was stored

**Verdict.** A topic keeps a sparse timeline from offsets to the broker's times. **This stands.** Entries now [carry a time too](append-time.md), for a successor.

## The problem

An entry carried one time, its producer's. The time to live went by it, so a truck whose clock was two hours slow had 0 of 100
messages delivered, and a fast clock kept a message until its ledger's own closing time had expired. An independent audit found the
first. The same number decided the admin API's expiry, a reader's rollback, and the metric for fresh cache misses. Retention already
went by the broker's clock, but only for whole ledgers, which span up to an hour.

Two later needs bear on the choice. Alerts will need the age of 150,000 backlogs every few seconds, and a topic may keep ten years.

## The options

**A stamp on every entry**, six bytes after the body. **A timeline**, a sparse index from offsets to times in the topic's state,
whose old spans are merged as long as none covers more than an eighth of its age. Both were built and measured in `09aadd7`
(`crates/shard/src/topics/tests/trials.rs` in that commit). The stamp was built over the tests' in-memory log, and not through the storage nodes.

| | Stamp | Timeline |
|---|--:|--:|
| Bytes written for a message, at 1,000 a second on its topic | 6 | 0.13 |
| ... at 30 a second, Harbormesh's mean | 6 | 3.3 |
| ... at one in 10 s | 6 | 10 |
| How long those bytes are kept | As long as the message | Until the next snapshot |
| Reads to find what has expired, in a day of that mean topic | 21 | 0 |
| Reads for the age of a backlog | 1, whenever its floor has moved | 0 |
| Lateness measured under a time to live of 10 s, 10 min and 12 h | 0 | 0.5 s, 6 s, 35 min |
| Worst lateness | 0 | An eighth of the time to live, or 250 ms |

| A topic that has been busy for | Spans | Bytes in a snapshot | Memory at 50,000 topics, over all brokers (40 bytes a span) |
|---|--:|--:|--:|
| An hour | 96 | 932 | 190 MB |
| A day | 126 | 1,364 | 250 MB |
| 30 days | 157 | 1,892 | 310 MB |
| Ten years | 204 | 2,840 | 410 MB |

The last column is computed, and leaves out up to a quarter of spare capacity. A quiet topic has at most one span for each message.

## The choice

The timeline. A backlog's age by stamps is up to 150,000 random reads for each scrape, and a cluster with stamps would need an index
as well. The stamp also breaks the rule that the producer's bytes and checksum reach the disk and the consumer unchanged.

The price is precision, and a larger snapshot: 70 to 140 KB more for a shard of 49 busy topics, which a takeover must read. If
that shows in a takeover's time, the spans that every subscription has acked can be thinned harder without a change of format.
Lateness is also cut by the ledgers' closing times, which are known anyway; the figures above leave that out.

A span is saved with the checkpoint that covers it. Entries beyond the last checkpoint are replayed by the next owner, and count as
stored when their generation was closed. So they expire later by the length of the outage, and never early. Under a time to live
that is only so for entries [whose receipts had not been sent](bugs/younger-after-a-takeover.md).

## Seeking by time

A seek still goes by **publish time**. Applications seek to a time that they read from a message, and history that a replicator
brings in keeps its old publish times; by stored time both would land in the wrong place. But the binary search assumed that publish
times rise, and one slow clock at its midpoint skipped everything before it.

So a span also has the latest publish time so far, and the most by which any of its entries lags that. The first says which span to
search, as in Kafka's time index. The second says how far a binary search may be trusted, and the rest is read in order. A seek now
lands on the first message of that time or later. After 200,000 entries read in order it stops where it is, which is early and
skips nothing. A publish time more than 30 days ahead is left out of the index, since it would draw every later seek to itself.

A reader's rollback counts back from the broker's clock, so it goes by stored time, and uses publish times only within one span.

## Only reasoned about

- Judging by the ledgers' closing times alone needs no new state, but a time to live of 10 s would be up to an hour late.
- Clamping the producer's time to the broker's at arrival rewrites the message, and with it the checksum and the fingerprint.
- A delayed message's time stays the producer's. The protocol sends only an absolute time, so the broker cannot tell "in an hour" by
  a wrong clock from "at noon".

## Wrong guesses

The first version ended a seek at the end of the span that it had chosen. One simulated seed in 40,000 showed that the span's latest
publish time can be that of an entry that is gone, and the seek then landed too early. It now reads on past the span.

We expected the index to cost next to nothing for each message. On a slow topic each message has a commit to itself, and there the
index writes more than a stamp would.

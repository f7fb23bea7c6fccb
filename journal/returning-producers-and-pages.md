# Returning producers waited for their pages in a crowd

**Verdict.** A page that arrives wakes only the attaches of its own topic, and a shard reads 32 pages of a volume at once. On one machine a takeover then took under a second, where it had taken five or six. **This stands**, but it has not run at full size.

**The problem.** In [the last run at full size](full-size.md#the-run-on-the-final-code), publishes waited for 40 s after shards had moved, and later for up to six minutes. Several lanes were full while they took between 1,000 and 20,000 messages a second. A third of their profile was `VolumeReads::want`, the unpacking of rows, and the renewal of names. That points at the cause below, but does not show that it is the only one.

With a bucket, a shard of thousands of topics [merges its generations](merges.md) once it has four. A producer that returns to a new owner may resend any of its last messages, and its receipts need their first IDs. So its attach stands by until the pages of those messages have been read. Two things made that slow for the 1,900 producers of one shard.

| Cause | Change |
|---|---|
| Every page that arrived tried all waiting attaches again, and so did a poll every 20 ms. That grows with the square of the producers, and each try was charged to the namespace's steps, which held up its other attaches too. | A page wakes only its own topic's attaches. The poll comes every 250 ms, and for a producer whose page is still to come it only renews the name. |
| Four pages of a volume were read at once, which is 475 round trips to the bucket. | It is 32, which is 60 round trips. |

The first run may have met it too, in the topic that waited 174 s, but had no profile from that time. The simulator's shards have a handful of topics.

`a_fleet_that_returns_to_merged_topics_takes_few_round_trips` counts 10 round trips for 320 producers, where four at a time need 80. No test counts the tries.

On one machine, three brokers had 24,000 topics in 12 shards, a feed, and a bucket in memory, with a generation every 4 s and merges above four. One broker was killed at 10,000 messages a second. **The longest publish took 6.1 and 5.2 s at `b6d4eb17`, and 0.92 and 0.76 s with these changes.** Those were debug builds, side by side on eight cores each of a busy machine, and every message was verified. The two builds differ in other changes too, and the two cures were not timed apart.

**What is left.** An attach need not wait at all if its producer resends nothing. To read the page at the first resend would spare most of these reads, but that resend and all behind it would then have to wait in the broker. And one waiting consumer brings the poll back to 20 ms, at which every waiting producer's name is renewed.

# The state ledger

**Verdict.** A shard's names, cursors and fingerprints are kept in one more ledger of each generation. **This stands.**

The design is from the first version. The figures were taken later, at `5336ee7`.

## The problem

A new owner needs more than the messages: which topics exist, what each subscription has acked, and what each producer may resend. An ack
with a receipt must survive the failover. Harbormesh acks 4.5 million messages a second on 150,000 subscriptions.

## Where the state lives

| Option | Verdict |
|---|---|
| In etcd | Not built. Saving each cursor once a second would be 150,000 writes a second, and we measured etcd at 14,600 transactions. It would also put etcd on the path of an ack. |
| A ledger for each cursor, as in Pulsar | Not built. A takeover would recover five ledgers for each topic, and each ack with a receipt would be a write of its own. |
| In each topic's own ledger | Not built. Consumers would have to skip those entries, and retention could not drop messages without dropping acks. |
| **One more ledger in each generation, for the whole shard** | Chosen. The same fence covers it and the same recovery decides its end, so it needs no protocol of its own. One entry carries the changes of all the shard's topics. |

It holds changes, and now and then a snapshot of everything. Each entry says how far back the last whole snapshot begins, so a successor
reads the last entry and then fetches the rest at once. A record refers only to messages that are confirmed, because recovery goes
ledger by ledger, and might keep the record and drop the message.

## How long changes gather

One run each of `ledgerline bench`: 35,498 messages in 12 s, on 400 topics in 8 shards, with three subscriptions each.

| Acks without a receipt wait | State entries for each message | State bytes for each message | Snapshots |
|---|--:|--:|--:|
| Not at all | 0.78 | 90 | 75 |
| **80 ms** | **0.033** | **56** | **36** |
| 1 s | 0.003 | 25 | 17 |
| 80 ms, and hardly any snapshots | 0.033 | 36 | 8 |
| 80 ms, and one subscription of the three asks for receipts | 0.37 | 75 | 55 |

A second would be cheaper, but a crash would then bring back a second's worth of acked messages. 80 ms keeps the promise of 100.

A snapshot is written once the changes since the last are twice its size. That makes snapshots a third of the bytes here, and bounds
what a takeover reads to three snapshots' worth. [A takeover's cost](takeover-cost.md) has the other side of that trade.

## Wrong guesses

- *Group commit makes receipts nearly free.* Only one commit is in flight for each shard, but a shard is too small a group: with a quick
  disk, few acks with a receipt share their commit. The last row has eleven times the entries of the second.
- *State that cannot be decoded is lost.* It was [another build's](stored-formats.md), and our error advised giving it up.

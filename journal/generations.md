# Ledgers are opened, fenced and closed in groups

**Verdict.** A shard's ledgers are opened, fenced and closed together, so a takeover costs by the shard and not by the topic. **This stands.**

## The problem

When a broker dies, Pulsar 4.2.4 stalls its topics for 10 to 15 s even with failure detection tuned to 3 s. Counting by
hand through its source shows why. A topic with three subscriptions and deduplication has five ledgers to recover, at about
26 metadata operations and 49 storage calls. For the 1,200 topics of one broker that is 31,000 and 59,000.

The steady state has the same shape. An average topic gets 30 messages a second, so nothing is gained by batching within a
topic, and each storage node would see 56,000 separate writes a second.

## Options

| Option | Metadata writes to take over 1,200 topics | Verdict |
|---|---|---|
| Independent ledgers, with the calls batched | 16,800, in fewer transactions | Not built. The work still grows with the number of topics. |
| One shared log for each shard, as Pravega has | 2 for each shard | Not built. A topic is no longer its own chain: finding its entries needs an index, and one stuck subscription pins everybody's bytes. |
| **A ledger for each topic, fenced in groups** | 2 swaps for each shard, 64 to a transaction | Chosen. |

A *generation* is the set of ledgers that a shard has open. It has one set of seats, one fence, one reply from each seat that
lists every ledger's tail, and one record when it is closed. Cursors and deduplication state go into one more ledger of the same
generation, so they are fenced by the same message.

## What it costs

- The shard, and not the topic, is the unit of ownership. A hot topic takes its neighbours along when it moves.
- A closed generation's record lists all its ledgers, so trimming one rewrites the record.

## One order of confirmation for the whole shard

The design asks only that each ledger be confirmed in order. The writer is stricter: every append and barrier of a shard takes
a *ticket*, and tickets are confirmed in order. The reasons were about simplicity:

- an append to a seat is then a range of tickets, and its reply is two numbers however many ledgers it carried;
- a barrier is just a ticket without an entry, and can share the ticket of any append that has not left yet, so a busy shard
  pays nothing for barriers;
- everything that waits (receipts, ack receipts, attaches) waits in one queue.

With E = Qw it costs nothing, since all ledgers have the same seats. With E > Qw, an entry can wait behind another ledger's
entry on a slower write set.

## Marks travel with heartbeats

BookKeeper sends its last add confirmed, our *confirmed end*, with every entry. Then an idle ledger's last entry is always above its confirmed end, and a fence reply
for 12,000 topics would hold 12,000 entries of up to 5 MB. Here new confirmed ends go with each heartbeat (250 ms) or after 256 KB, and
never with entries. A reply holds only what was written in the last quarter second, and the path of an entry is shorter.

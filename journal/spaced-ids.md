# Gaps between entry numbers

**Verdict: entry n of a ledger has the number 4n, unless its generation is of format 2. This stands.** `cargo test -p pulsar ids::` shows it.

## The problem

Clients compute with IDs, and with dense numbers every result is some other entry's ID.

- Python's reader reconnects at "the first message in my queue, less one". If that was a batch, it [got the batch again](bugs/go-reader-repeated-its-last-message.md).
- A message's early chunks sometimes need an ID above all earlier messages and not above their own. There was none, so they got one beyond the topic's end, and
  [`hasMessageAvailable` was false](bugs/a-start-at-a-first-chunk.md) for a reader that started there.

## The options

| Option | Outcome |
|---|---|
| 2n | One number between two entries. Plus one, less one and a stand-in would be the same ID, but an ack of the first two is meant and one of the last is not. |
| 4n + 3, with the stand-in at 4n + 1 | The review's trial, which cured both cases in 3 of 3 runs. A ledger's first entry is 3, so a hand-made `ledger:0` names nothing. |
| **4n, with the stand-in at the previous entry's number plus two** | Chosen. A ledger still begins at 0, and -1 is still the place before it. At a ledger's start the stand-in lies in the previous ledger. |

Each generation's record says its format. A topic keeps only the number below which its generations are dense, since those all come first.
IDs of deleted ledgers are remembered for resends, so that record now has the spacing too.

## What the trial had missed

Java, C++ and Go ack "the batch's number less one" cumulatively when an application acks in the middle of a batch. That now names no entry, and would have been
refused. A cumulative ack of a gap is taken as one of the entry before it.

The stand-in used to be undone where commands are parsed. A spaced one looks like an ordinary dense ID, so only the topic's chain can tell, and it now does so for both.

## The price

- A generation rolls at 33 million entries instead of 134, because Java's `MessageIdUtils` keeps 28 bits. The roll by size comes long before.
- A tool that subtracts IDs counts four times too many. One that computes a ledger's last ID from `entries` in the internal statistics gets too low an ID.
- A start at an interleaved message still brings earlier ones first. Its ID is now distinct from a returning reader's, but the broker would have to read ahead to learn where that message ends.

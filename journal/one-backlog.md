# One figure for a backlog

**Verdict: a topic keeps its entries' sizes, and a backlog is worked out from those and the cursor when it is needed. This stands.** Its attempts to count dropped messages exactly [have been given up](counting-drops.md).
The code is in `topics/src/backlog/`, and the tests in `pulsar/src/tests/backlogs.rs`.

## The problem

A limit counted every byte after the oldest unacked entry. The statistics multiplied the unacked entries by the mean size of all history. So a limit of 5 MiB dropped a lone delayed message while
`backlogSize` showed 150 KB, and 10 MB behind many small messages were shown as 58 KB. An owner knew only each ledger's entries and bytes, and never how many messages its batches held.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Each ledger's mean size, times its unacked entries | A ledger is open for an hour, so both faults remain. A thousand small delayed messages among large ones would still be dropped. |
| A running total in each subscription | Every ack pays for it, three times for three services. An ack after a takeover, a seek and an expiry know no size, so the total drifts and never heals. |
| Every unacked entry's size | Exact, but 8 bytes an entry: a day of the main job's backlog would take a terabyte of memory, and as much again in snapshots. |
| Ask the storage nodes | Their indexes have the sizes, but a scrape or an attach would wait for disks. |
| **Each size while it can matter by itself, and sums otherwise** | Chosen. |

## How it works

A publish appends 8 bytes to a list, and the next commit saves one to three of them. An ack does nothing new. Each look sums the list into spans. Sizes stay apart only where entries are on their way to a consumer,
or lie in gaps between acks. A read for a subscription teaches them again. A span never reaches across the end of a subscription's acks, and two are joined only while a cursor inside would be misjudged by under
a sixteenth of what follows, or 16 KiB. So even traffic needs one span, and uneven traffic a logarithm of its size.

Beyond 256 words of 64 entries with gaps, a span keeps the gaps' sum beside its own. That is exact while the gaps stay, and later takes them to resemble each other, not their neighbours.

## What we guessed wrong

The first design summed all the gaps beyond that bound. But what a consumer holds at the moment of a look is a gap too, and is acked a moment later. Its size would have stayed in the gaps' mean,
and each look would have added some. So a word in which a consumer holds an entry keeps its sizes.

The first limit that evicts took what would be left from the sums alone. But a sum may cover several ledgers, and the simulator's limits are far below 16 KiB. One seed in 2,000 dropped a ledger too many.
It now goes by the ledgers' own bytes wherever no gap follows, and [by bounds](bugs/a-limit-dropped-on-estimates.md) elsewhere.

## What it costs elsewhere

- A limit no longer bounds the disk: one unacked message keeps every later ledger. A time to live does.
- Sizes that format 2 never stored, or that a salvage has lost, are their ledger's mean until they are read, and a batch among them counts as one message.
- What a read has taught is saved at the next look. After a crash before that, the figure is within the sixteenth until the entries are read again.

## What a read teaches

It is saved in the next commit, with the acks. At first it waited for housekeeping, and a successor then weighed small gaps at their neighbours' mean, so that a limit dropped them.

## Chunks

A subscription acks a message's early chunks as it passes them. So those weigh nothing, and the last weighs what its producer says the whole has.

## Rewinds

A client's seek was refused too at first, but the client for C++ and Python aborts if two partitions refuse one. An operator's rewind to messages that a limit would drop at once is refused. The other course, to spare them for a while, would break the promise that nothing is delivered after its time.

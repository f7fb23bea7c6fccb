# A compacted topic is its log and a table

**Verdict.** A pass copies each key's latest message into a further ledger of the same shard, and never rewrites the log. A consumer reads one such table, and then the log. **This stands.**

This was written down long after it was built, from the design and the code. The rival was rejected by calculation, and never measured.

## The problem

A `TableView` read a topic's whole history to learn each key's latest message. These are its times to open, with 1.2 million batched reports of 64 bytes for 120,000 trucks, on four saturated cores, three times each:

| | Time to open Java's `TableView` |
|---|---|
| Ledgerline without compaction | 6.2 to 11.8 s, growing with the history |
| Pulsar 4.2.4, not compacted | 4.6 to 11.8 s |
| Pulsar, compacted | 0.7 to 1.3 s |

Pulsar's way has two faults that we did not want. It leaves a placeholder for each message that it removes from a batch, and Go's reader got 750,318 of those beside the 120,001 real messages. And its users report readers that miss a deletion, because a later pass had removed the tombstone.

## The options

| Option | Verdict |
|---|---|
| Rewrite the log in place, as Kafka does | Not built. Offsets would no longer be dense, and consumers that did not ask for compaction would lose messages. |
| Keep each key's latest message in memory, and save it with the shard's state | Not built. It needs half the code, and its table is always fresh. But 120,000 trucks make 41 MB of state, which a takeover must load before it serves any topic of that shard. |
| **A table in a further ledger** | Chosen. The shard's fence, recovery and repair cover it with no new protocol, and message IDs never change. |

A pass reads the log from the last table's end, its *horizon*, and maps a keyed hash of each key to its newest position. It then copies the old table's rows and that stretch's survivors. One state record puts the new table in force once its blocks are confirmed, and a takeover abandons an unfinished pass.

A pass begins by itself only when the new bytes exceed twice the table. With a steady set of keys, compaction therefore adds at most half to the bytes written.

**A consumer never changes to a later table.** So tables need no tombstones: whoever saw a value will meet its deletion in the log. And a view that says it is ready holds the exact state at some offset. Removed messages of a batch are hidden by the delivery's ack set, which Go honours, and not by Pulsar's flag, which it ignores.

## What it achieved

The same 120,000 trucks opened in 0.56 to 1.17 s in a warm JVM, and in 1.6 to 2.1 s in a new one, on a busy machine, with the code of [a branch that was lost](bugs/fixes-that-were-left-behind.md). The aim was 1 s. At `c27398b7` a pass costs 10 to 14 µs for each message, and compacting 300,000 keys after only 100 changes costs 1.4 s of CPU, since the whole table is copied.

    tools/peers/compaction/compare BINARY pulsar

## Wrong guesses

- *One ledger is enough for a topic's tables.* A ledger can be trimmed only from its front, so [one stuck view pinned every later table](bugs/a-stuck-view-pins-every-table.md). Each table now goes to a ledger that has no other.
- *A reader that retention has overtaken can take the newest table, as a listed exception.* That [cost views their deletions](bugs/a-view-missed-a-deletion.md), silently. Such a view is now refused.
- *A pass need not think about room.* [Several passes filled the disks together](bugs/compactions-filled-the-disks-together.md), and none could finish.
- *Choosing the table at the first delivery is soon enough.* The simulator showed [a view that changed its table](bugs/a-view-changed-its-table.md) before the feature was merged.

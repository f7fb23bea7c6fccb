# A storage node's memory follows its setting

**Verdict.** A node with less than 384 MiB does without huge pages and returns freed memory at once. Reads and repair shrink with `memory_bytes`. **This stands.**

    target/release/drills catch-up --storage-memory 120

## The problem

Nodes that were sized for 120 MB, and confined to that, were killed. Their buffers and indexes are a quarter of the setting, and all that is live is under half. The rest was the allocator's.

| At 120 MB, one run each | Peak resident MB |
|---|---|
| As it was, under a light catch-up | 113 to 145 |
| Without huge pages | 71 to 87 |
| ...with smaller reads and pulls, while six brokers write a backlog at full speed | Four of five were killed |
| **...and freed memory returned at once**, with frames read into one buffer; half that backlog | 56 to 67 |

**The wrong guess** was that huge pages were all of it. Freed blocks stay for four seconds, and a burst of large frames leaves many that nothing fits.

## Never returning memory, withdrawn

To return part of a huge page breaks it up, and half of a default node's heap had gone that way. Without returning, 99% stays in huge pages at the same 169 MB.
The flush's gathering fell by a quarter, and [warming](warm-memory.md) from 0.37 µs a message to 0.13. That had been 0.83 while it populated the same pages at every look.
**But with rolls and deletion the nodes then grew from 200 MB to 400 in 13 minutes.** A short run cannot show that. It was withdrawn.

Not counted against the setting: one unfinished frame for each connection, and [what describes the chunks](shared-chunks.md#a-node-that-holds-3-tb).

# A storage node's memory follows its setting

**Verdict.** A node with less than 384 MiB does without huge pages and returns freed memory at once. A larger one does so once it has five eighths of `memory_bytes` resident. Reads and repair shrink with the setting.
**This stands, but it is no hard bound, and memory has not been shown to stay flat under constant rolls and deletion.**

    target/release/drills catch-up --storage-memory 120

## The problem

Nodes that were sized for 120 MB, and confined to that, were killed. Their buffers and indexes are a quarter of the setting, and all that is live is under half. The rest was the allocator's.

| At 120 MB, one run each | Peak resident MB |
|---|---|
| As it was, under a light catch-up | 113 to 145 |
| Without huge pages | 71 to 87 |
| ...with smaller reads and pulls, while six brokers write a backlog at full speed | Four of five were killed |
| **...and freed memory returned at once**, with frames read into one buffer; half that backlog | 56 to 67 |

In the drill itself no node is killed any more (one run). **The wrong guess** was that huge pages were all of it. Freed blocks stay for four seconds, and a burst of large frames leaves many that nothing fits.

## Never returning memory, withdrawn

To return part of a huge page breaks it up, and half of a default node's heap had gone that way. Without returning, 99% stays in huge pages at the same 169 MB.
The flush's gathering fell by a quarter, and [warming](warm-memory.md) from 0.37 µs a message to 0.13. That had been 0.83 while it populated the same pages at every look.
With rolls and deletion the nodes then grew from 200 MB to 400 in 13 minutes, so it was withdrawn. **That was a wrong guess too:** they grow as much without it.

## Under rolls and deletion

30,000 messages a second were offered, with generations of 512 KiB and a retention of one second. One run each, on a machine so overloaded that deletion fell behind at the end.

| `memory_bytes` | Resident MB after 1 minute | 5 | 12 | 23 |
|---|---|---|---|---|
| 512 MiB, before it could turn sparing | 164 to 208 | 314 to 401 | 347 to 451 | 390 to 487, after a peak of 515 |
| 120 MB | 57 to 65 | 83 to 101 | 113 to 131, with 2,100 generations awaiting deletion | |

We think that the large node's excess is blocks of every size in each of 44 threads, all resident in full. So it now turns sparing before it reaches its setting. In five minutes at 384 MiB one node did, and ended at 146 MB; no longer run has tried it.
Part of the small node's growth was threads. Each task of the reconciler held one of a pool while it waited, and on a busy machine that pool had 33 after ten minutes, each with a heap.
Tasks now take none (`tasks_that_wait_for_their_turn_take_no_threads`). With 2,500 messages a second and generations of 64 KiB, debug builds had 40 to 42 MB after ten minutes, and 47 to 48 before (one run each).
That is still up from 30, with a steady number of generations, and the rest has not been traced. Twice the rolls made it grow little faster.
Where generations pile up, [their records grew](bugs/records-outgrew-a-storage-node.md), and those now have a bound.

Not counted against the setting: one unfinished frame for each connection, and [what describes the chunks](shared-chunks.md#a-node-that-holds-3-tb).

# Two stalls that broke the gate before the processors were full

**Verdict.** A thread of no importance touches the huge pages that the allocator will use next, and storage nodes read their open generations a few at a time. **Both stand.**

## How we knew

A trial build recorded every turn of every lane: its phases, its time on the processor and its page faults. We looked at the long turns that had few clients, since those begin a queue and the others only follow it.
The yardstick's layout on an idle EPYC, one run of 6 s each; publish p99 and p99.9 in ms.

| | 100,000 | 160,000 | 200,000 | 250,000 |
|---|---|---|---|---|
| As it was | 9.2, 18 | 22, 78 | 8.8, 16 | 27, 35 |
| Without huge pages | 4.1, 8 | 19, 147 | 9.3, 13 | 56, 204 |
| Data in memory | 3.4, 7 | 7.6, 24 | 14, 22 | 48, 76 |
| The floor | 3.0, 5 | | 3.9, 6 | 4.9, 6 |

## A fault of 10 ms

The longest turns had one page fault and 6 to 10 ms on the processor. That is a hypervisor backing 512 small pages. A lane that is 90% busy then needs ten times as long to catch up.

| Option | Verdict |
|---|---|
| No huge pages | It costs about 1.2 µs a message from 160,000 a second on. |
| Small pages, collapsed later by another thread | Not built. The lane would wait for the copy, which takes the same faults. |
| Touch a fixed reserve at the start | Not built. It is too much for a small node, and too little for a large one. |
| **Allocate a few blocks, see where they lie, and populate the pages behind them** | Chosen. On a busy machine, the lanes' time in such faults fell from 181 ms in 4 s to 5. Only small and medium blocks are probed for: [large ones did harm](lanes-last-microseconds.md#wrong-guesses). |

## A sweep of all nodes at once

160,000 was always worse than 200,000, and always 20 s after the start. Every 20 s each storage node lists its disk, and asked etcd about each generation for which it had no closed record. Those are its 600 open ones.
That took 0.8 s of the processors within 0.4 s, so every other rung of a ladder had one. The reads now go 16 at a time, every 2 s. An orphan's space comes back within 100 s, and not 20.

**The wrong guess** was the balancer or a roll. Neither had happened; the time of each thread, second by second, showed it.

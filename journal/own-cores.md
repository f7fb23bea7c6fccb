# A core for each busy lane

**Verdict.** A busy lane claims a core, and gives it up when others compete for it. Lanes and journals ask for short scheduler slices, and a storage node's background threads keep off the claimed cores.
None of it needs a setting or a privilege. Each part gains little on a machine that runs nothing else; the claims matter beside a second cluster. **This stands.**

## The problem

A prototype of the data path carried 300,000 messages a second on 8 cores. Beside an idle second cluster, two of its lanes shared a core in 14 to 42% of samples while 2.3 cores idled, and p99 was 11 to 43 ms.
The floor pins its lanes. The roofline is no waiting at all. The floor's lanes spend 2 to 8% of their time in the run queue, and its journals 4 to 13%.

## The options

| Option | Verdict |
|---|---|
| Lane *n* on the *n*-th allowed core, as the floor does | Not built. Three brokers on one machine would all take the same two cores. |
| A setting that lists cores | Not built. The default would stay wrong, and `taskset` already bounds a broker. |
| Take the core that `/proc/stat` shows idlest | Not built. It cannot tell a pinned lane from threads that would move away. |
| Lock files | Not built. They need a folder that every broker's user may write. |
| **A name in the abstract namespace of sockets, and a watch on the run queue** | Chosen. The name ends with its process. Containers do not see each other's names, and other programs know none, so a lane that waits for its core lets go. |
| Idle priority for background threads | Not built. Linux weighs sessions and control groups against each other first, so priority counts only within one node. |
| **Short slices** (Linux 6.12) | Chosen. They work across processes, and take no larger share. |

## What each gained

The yardstick's layout on an idle 32-core EPYC; publish p99 in ms. Each figure is one run of 4 s with new topic names, so the hottest lane differed, and a factor of 1.5 is within the noise.

| Before the stream and the flat path | 100,000 | 160,000 | Journals in the run queue |
|---|---|---|---|
| No claims | 12.3 | 25.9 | 26%, 31% |
| Claims | 10.6, 10.5 | 31.5, 14.2 | 16 to 25% |
| Claims and short slices | 8.4 | 18.4 | 11%, 17% |
| Claims, and all other threads on the two spare cores | 10.3 | 27.8 | 20%, 21% |

| With them | 100,000 | µs a message there | 200,000 |
|---|---|---|---|
| No claims | 5.1 | 47.5 | 31.4 |
| Claims | 4.8 | 45.4 | 20.7 |
| Claims, and all but the journals on the spare cores | 4.3 | 43.4 | 9.3 |

## Wrong guesses

- **That a lane on its own core hardly waits.** Journals wake there while it sleeps. With a limit of a quarter of its working time, lanes kept giving up good cores, and changed cores 200 to 900 times in 3 s. The limit is now two fifths.
- **That a lane can always let go by itself.** Under a real-time program on its core it does not run at all. The control thread now frees a lane that has missed a report. With a real-time spinner on one lane's core for 2 s, the run's p99 fell from 406 ms to 9, and its p99.9 from 913 to 210 (one run each).
- **That huge pages should go.** A first touch of one stalled a lane for up to 27 ms, but only with the data in memory, where the host had yet to back those pages. Without them p99 at 200,000 fell from 37 ms to 13 there, and on a disk stayed at 21. They stay, and those stalls with them.

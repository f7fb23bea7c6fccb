# A courier for a hard-pressed lane's receipts

**Verdict.** A lane that works more than 85% of its time shares its small writes with a second thread. Near the highest rate that cut the median by over a third, and p99 by a tenth to a half. It does not help once all cores are full. **This stands**, but it now [begins at 70%, and keeps off the lanes' cores](lanes-last-microseconds.md#the-cores).

## The problem

At 200,000 messages a second on the yardstick, p99 was 9 to 31 ms while 15 to 29% of the cores idled. Hashing gives the hottest of six lanes about an eighth more than the mean, and that lane was 87 to 98% busy.
A message costs its lane 24 µs, of which 16 are the kernel's, as in the floor. So the roofline of one thread is about 42,000 a second, and no work on our own code could take it beyond 62,000.

## The options

| Option | Verdict |
|---|---|
| Move shards sooner | Not built. A move stalls its topics, takes seconds to decide, and cannot even out the lanes of one broker. |
| A thread that makes all of a lane's writes | Not built. Every turn would pay for a wake-up, and receipts would wait whenever that thread had no core. |
| **Both threads take from one queue** | Chosen. If the courier gets no core, the lane does the work, as before. |

## What it gained

The yardstick on an idle EPYC; publish p50 and p99 in ms, from one run of 3 s each. The topics' names decide how hot the hottest lane is, so rows compare only with the same names.

| Names | Courier | 200,000 | µs a message | 240,000 |
|---|---|---|---|---|
| a | never | 8.3, 28.5 | 33.6 | 15.6, 43 |
| a | from 72% | 5.3, 26.4 | 34.3 | 12.9, 39 |
| a | from 85% | 5.0, 14.1 | 33.2 | 10.1, 34 |
| b | never | 7.1, 20.5 | 34.0 | 11.4, 65 |
| b | from 72% | 4.3, 10.9 | 33.1 | 13.9, 58 |

None of these holds the gate. The hottest lane's thread fell from 96% busy to 77%, but lanes then spent 15 to 18% of their time in the run queue, and not 6%: the idle time was in gaps on other lanes' cores.
From 85% that was 10%, so that is the threshold. **The wrong guess** was that a fifth of the machine was free to be had. A broker with spare cores should gain more, and that has not been measured.

At 240,000 a second about a tenth of the 8 cores idles. A message then costs 30 µs, against the floor's 19 or so: 14.4 in the kernel for lanes and couriers, 8.2 in the lanes' own code, 5.5 in storage and 0.7 in etcd. The next gain must come from those.

# A courier for a hard-pressed lane's receipts

**Verdict.** A lane that works more than 72% of its time shares its small writes with a second thread. **This stands.**

## The problem

At 200,000 messages a second on the yardstick, p99 was 9 to 31 ms while 15 to 29% of the cores idled. Hashing gives the hottest of six lanes about an eighth more than the mean, and that lane was 87 to 98% busy.
A message costs its lane 24 µs, of which 16 are the kernel's, as in the floor. So the roofline of one thread is about 42,000 a second, and no work on our own code could take it beyond 62,000.

## The options

| Option | Verdict |
|---|---|
| Move shards sooner | Not built. A move stalls its topics, takes seconds to decide, and cannot even out the lanes of one broker. |
| A thread that makes all of a lane's writes | Not built. Every turn would pay for a wake-up, and receipts would wait whenever that thread had no core. |
| **Both threads take from one queue** | Chosen. If the courier gets no core, the lane does the work, as before. |

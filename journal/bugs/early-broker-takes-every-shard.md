# The first broker after a power cut takes every shard

**Report.** At `7f87cef`, a broker that started 60 s before the others claimed every shard, was swamped, and made the outage last 135 s.

**The long outage was not reproduced.** In the case `hangs/early-broker`, one broker of six starts 30 s early under 15,000 topics, and may run for only a tenth of the time.
It takes all 120 shards. But the balancer gives shards to a broker that has none within seconds, and the whole load was carried again 9 s after the others had started.

**The claiming stays.** A broker cannot tell others that are booting from others that are dead. One attempt let it take only three times its share at first. When
the others did not come, 52 of 120 topics then waited for over 45 s, which `hangs/lone-broker` now guards against. A broker that inherits far more topics than in that case loads them slowly,
which is [a known issue](../../docs/reference/known-issues.md#stalls-when-a-machine-fails) of its own.

**The relief is quicker now.** The balancer waited 2 to 4 s before it planned for newcomers, waited for a plan that was under way, and sat out disks that had been behind, as they are after a power cut.
When most brokers have no shard, it now plans half a second after the last has joined. With six brokers, 30,000 topics and a lead of 20 s, the first move came 1.3 s after the others' start and not 2.9,
and the last at 3.6 s and not 5.8 (one run each, on a busy machine). In both runs the early broker was serving every topic before the others started, as it was with 50,000 topics and 129,000 producers. One that cannot was not measured.

A plan that moves over half of the shards now runs in 0.6 s, and not in 2.5. Before that, the drill `early-broker` saw the last move 4 s after the others' start, and the last delivery after 7 s, where 5 are allowed.
The one run since took 18 s, on a machine so crowded that the quiet p99 was 1.2 s. So what the change gains is not known.

Given CPU, one later run moved 740 shards within 1.9 s of the others' start, and no topic's stall outlasted that start. The early broker kept 28% of the shards, where the drill allows 25, since a plan evens out load and not shards.

No test is expected to fail: `hangs/lone-broker` demands the very same claims, so only the speed of the relief is left to judge.

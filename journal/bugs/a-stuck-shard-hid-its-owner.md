# One stuck shard hid all the other shards of its owner

**Symptom.** A broker answered lookups of healthy topics with "no owner yet", for good. One seed in 100,000 with restores found it. We first blamed the checker, since the alert named another shard than the topic's.

**Cause.** An owner that recovers a shard repeats its fence every 500 ms. When the failover timeout fell to 700 ms, seats began to report silence after 350. A broker that had seen the claim knew to wait longer. One that started after the claim did not, suspected the owner twice a second, and held every lookup that led there.

**Fix.** The seat knows whether it last heard a fence, and then reports only after two such intervals.

**Test.** `an_owner_that_recovers_is_reported_only_once_a_fence_is_missing`.

# A broker without etcd told an old number of partitions, and a subscription missed messages

**Found by** an independent test of the core. A topic grew from 2 to 4 partitions while one broker was cut off from etcd. A Python consumer then subscribed through that broker to two, and never got what the others took in the next minute.

**Cause.** A lane that knew that it might have missed a growth refused only Go, on the ground that other clients never give partitions up. That overlooked new clients.

**Fix.** It refuses every client, with the error after which they try again.

**Cost.** Without etcd, a partitioned topic can be opened only through a broker that has a shard and has missed nothing.

**Test.** `no_client_is_told_partitions_from_memory_by_a_lane_that_may_have_missed_a_growth`.

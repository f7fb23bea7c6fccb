# A keeper that had lost the bucket stopped all restore points

**Found by** a model tester, in the first independent attempt on clusters that span regions.

**How it showed.** The zone of the first broker lost its uplink. That broker gave up its shards, as it should, and the other served everything. But no restore point or far point was written again. Home was lost 90 s later, and the promotion lost 91 s of messages where 3 are promised.

**Cause.** The keeper was the first broker by name, whatever it could reach.

**Fix.** Every broker already looks at the bucket every two seconds. A keeper that has had no answer for eight offers its role in one key of etcd, and a broker that has had one takes it. The keeper goes on trying meanwhile, so an outage of the whole bucket changes nothing. A record counts only while its holder runs. It needs level 2, since release 0.1.0 goes by the names.

**Rejected.** A key for each broker that lacks the bucket would have every broker read all of them during an outage.

**Cost.** Each broker reads one or two more keys every five seconds. A new keeper begins a new series, which copies the catalogue, and that can now also follow an outage of the bucket.

**Test.** `a_keeper_without_the_bucket_is_relieved_by_one_that_has_it`.

# The loss of a generation with very many topics could not be accepted

**How it showed.** By reading, and then with a real etcd: the request that gives up a generation of 100,000 busy topics was refused as too large. So `cluster accept-loss`
could never succeed for such a shard, and its readers would wait for good. It takes some 75,000 topics in one shard, which is within `topics_per_shard`.

**Cause.** That limit was chosen so that a generation's record fits in one request to etcd, of 1.5 MiB. But an edit carries the record twice, once as its guard, and a loss
nearly doubles the record with a range for each topic.

**Fix.** The members take requests of up to 8 MiB.

**Cost.** None. Batches of small requests are bounded as before.

**Test.** `etcd_takes_the_loss_of_a_generation_with_the_most_topics_that_a_shard_may_have`.

# A broker that had not heard of a shard's first claim said that its topics were empty

**How it showed.** In the promise check, a subscription was made with 204 on a shard that nobody had used. A broker that had been paused meanwhile then listed the topic's
subscriptions as `[]`. A growth at that broker would have copied none to the new partitions, and a request to clear the backlogs would have done nothing and answered 204.

**Cause.** A lane that knew of no record for a shard answered every question about its topics with "unused". It knew that from its watch, which may be stale. Only changes needed an owner.

**Fix.** Everything needs an owner but the statistics, which are allowed to be stale. The lane claims the shard, and if that is taken it learns by whom.

**Cost.** A question about a topic on an unused shard opens that shard, and so waits while etcd or storage is down.

**Test.** `only_statistics_take_the_lanes_word_that_a_shard_is_unused`, and the case `admin/unheard-first-claim`.

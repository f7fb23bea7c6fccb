# A cluster that kept everything stopped with age

**How it showed.** At etcd's quota of 8 GiB publishing stopped for good, and the runbook's own command was refused. Long before that, a broker that took 256
shards with 200 days of history drove etcd's heap beyond 8 GB, and most shards were never served.

**Cause.** At its quota etcd raises an alarm, which it stores, and under which it refuses even the writes that would free space. And the list of a shard's
closed generations counted as a small read, so over a hundred were asked for in one request, which timed out and was repeated while etcd still worked on it.

**Fix.** etcd runs without a quota, and each member lifts an alarm of that kind when it starts. So a cluster whose alarm is already raised resumes once its
members run this build. Those lists count as long reads, which have their own queue and a longer timeout, and a request holds at most eight long reads.

**Cost.** Only the disk now bounds etcd. A start with 1,024 shards takes 128 requests for their histories, two at a time, where it took nine.

**Test.** `an_alarm_that_was_raised_under_a_quota_is_lifted` and `the_histories_of_many_shards_are_not_read_in_one_answer`.

**A failure whose cause was not found.** The first of these tests failed once in CI, whose output did not say why. It then filled an etcd with a quota of 1 MB, through a wrapper
and two restarts. About 700 further runs passed, on fast and slow disks, on one core and on an overloaded machine. Two things could have failed that are not the product's:
etcd maps its file anew as it grows under so small a quota, and another test's child process can keep a stopped member's port for a moment. So the test now raises the alarm by
the request that etcd itself makes at its quota, and demands that a write is refused for that very reason, and the harness waits for the port. It still fails without the fix.
The case `metadata/etcd-quota` fills a real quota. `make test` now ends with the reason of each failure.

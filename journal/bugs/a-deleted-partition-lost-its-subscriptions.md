# The deletion of one partition took its subscriptions

**Who found it.** An independent test of the operator's tools.

**How it showed.** `billing` was still listed for the topic, but got no later message of partition 0, nor of those that a growth added.

**Cause.** The partition stayed listed, and its subscriptions went with its messages.

**Fix.** A partition that has a durable subscription is not deleted, even by force.

A growth also copied only the first partition's subscriptions. It now also copies those that most partitions have (`a_growth_copies_a_subscription_that_the_first_partition_lacks`), which costs a few questions to each.
To copy those of any was tried. An independent test then showed that the unread copies of subscriptions to single partitions fill the backlog quota.

That still lost a subscription which had been deleted from the first of two partitions. But a subscription of the whole topic was once on the first, and one for other single partitions never was.
So the first now remembers the names that are deleted from it, in a Bloom filter of up to 32 KiB (`topics/src/api/former_names.rs`), which also outlives its being emptied. A growth copies those that any partition still has.
The filter errs only towards a needless copy: once in a hundred after 10,000 names. At first it had 128 bytes, which an independent test filled with 1,500. To be exact it would have to grow for ever, or learn from the others when a name has gone from all. The format `state-ledger` has the new record `FormerSubscriptions`.
The tests are `a_growth_copies_a_subscription_that_the_first_of_two_partitions_lacks` and `a_first_partition_remembers_its_subscriptions_until_the_whole_topic_is_deleted`.

**Test.** `one_partition_is_emptied_only_if_it_is_unused`, which had asked for that deletion to succeed.

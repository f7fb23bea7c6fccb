# The deletion of one partition took its subscriptions

**Who found it.** An independent test of the operator's tools.

**How it showed.** `billing` was still listed for the topic, but got no later message of partition 0, nor of those that a growth added.

**Cause.** The partition stayed listed, and its subscriptions went with its messages.

**Fix.** A partition that has a durable subscription is not deleted, even by force.

A growth also copied only the first partition's subscriptions. It now also copies those that most partitions have (`a_growth_copies_a_subscription_that_the_first_partition_lacks`), which costs a few questions to each.
To copy those of any was tried. An independent test then showed that the unread copies of subscriptions to single partitions fill the backlog quota. One that only the second of two partitions has cannot be told from those.

**Test.** `one_partition_is_emptied_only_if_it_is_unused`, which had asked for that deletion to succeed.

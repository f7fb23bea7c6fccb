# The deletion of one partition took its subscriptions

**Who found it.** An independent test of the operator's tools.

**How it showed.** `billing` was still listed for the topic, but got no later message of partition 0, nor of those that a growth added.

**Cause.** The partition stayed listed, and its subscriptions went with its messages.

**Fix.** A partition that has a durable subscription is not deleted, even by force.

A growth also copied only the first partition's subscriptions. It now copies those of any (`a_growth_copies_a_subscription_that_the_first_partition_lacks`), which costs a few questions to each.

**Test.** `one_partition_is_emptied_only_if_it_is_unused`, which had asked for that deletion to succeed.

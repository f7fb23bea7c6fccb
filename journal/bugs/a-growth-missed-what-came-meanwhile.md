# A growth missed a new subscription, and a deletion missed a growth

**How it showed.** A subscription that was made while its topic grew never got the first messages of the new partitions. A topic that was deleted
while it grew, and was made anew, had the old subscription.

**Cause.** The subscriptions were copied once, before the new partitions were listed, and nothing recorded that those existed.

**Fix.** The catalogue records the growth first, and a deletion covers its partitions and ends it. The subscriptions are copied until no new one
comes, and again once the partitions are listed. The admin API applies a change to the partitions that a topic has gained meanwhile too. A repeat of
an interrupted growth goes on from its record.

A subscription that was copied, deleted and then made anew on the old partitions was at first taken for copied. Each round now looks at what a new partition has.

**Cost.** A growth asks each new partition twice for each subscription. The format `metadata` has the new key `growth/`.

**Test.** `a_deletion_covers_the_partitions_of_an_unfinished_growth_and_ends_it`,
`a_growth_that_is_repeated_gives_the_new_partitions_what_the_first_did_not`,
`a_client_that_knew_the_old_partitions_gets_the_new_ones_too`, `a_subscription_that_is_made_anew_during_a_growth_gets_the_new_partitions`.
[A client that subscribes after the growth](a-slow-client-missed-new-partitions.md) needed more.

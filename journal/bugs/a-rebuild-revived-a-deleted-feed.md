# A rebuild brought a deleted feed back, unlisted

**Found by** a model tester, who lost etcd during the last step of a feed's deletion.

**How it showed.** After the rebuild the feed was not listed, but its partitions admitted consumers and took their sources' messages. A new feed of that name then delivered messages from before its creation, under a schema number that nobody knew.

**Cause.** After the numbering has skipped, an owner makes the partition of each listed feed, in case it has lost it. A feed stays listed until its deletion's last step. The new partitions were not held for that deletion, so it passed them over and forgot the feed.

**Fix.** The transaction that decides a feed's deletion also announces it to the brokers, as its last step did anyway. An owner makes no partition of such a feed.

**Rejected.** To hold and delete whatever a deletion finds would miss the partitions that it has already noted as done.

**Tests.** `lanes_hear_of_a_feeds_deletion_as_it_is_decided` and `a_skip_of_the_numbering_makes_a_listed_feed_again_unless_that_is_being_deleted`.

# A plain topic that is named like a partition escapes a feed, and stops a pattern

**Who found it.** An independent test of stock clients.

**How it showed.** The feed `v-*` lacks the messages of `v-partition-20270109`. Java's subscribe to `v.*` fails, since `v` does not exist.

**Cause.** `feed::covers` strips any such suffix, and so do the clients.

**Fix.** A feed strips only a number that a partition can have. Such a topic of an earlier build shares its namesake's versions, which can grow if that is no source, so it first gets a copy of its own.
The clients strip the suffix from whatever list they get, and then subscribe to `v`. To leave the topic out of the list would only hide it, so patterns stay as with Pulsar.

**Tests.** `a_feed_has_a_plain_topic_that_is_named_like_a_partition`, `a_source_that_has_shared_the_versions_of_a_topic_outside_the_feed_keeps_its_numbers`.

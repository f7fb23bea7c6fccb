# A plain topic that is named like a partition escapes a feed, and stops a pattern

**Who found it.** An independent test of stock clients.

**How it showed.** The feed `v-*` lacks the messages of `v-partition-20270109`. Java's subscribe to `v.*` fails, since `v` does not exist.

**Cause.** `feed::covers` strips any such suffix, and so do the clients.

**Fix.** None has been tried. To refuse such names would stop programs that make one each day. To take the topic into the feed changes whose schemas an existing one shares, which needs the adoption that a feed's creation does.

**Test.** `known_issue_a_feed_has_a_plain_topic_that_is_named_like_a_partition`.

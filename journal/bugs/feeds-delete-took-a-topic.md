# `feeds delete` deleted an old topic whose name ends in `*`

**Who found it.** An independent test of upgrades.

**How it showed.** dafac1f had made the partitioned topic `scans-*`. After the upgrade, `feeds delete 'scans-*'` succeeded, and 100 unacked messages were gone. Its growth was refused as a feed's.

**Cause.** Both judged by the name alone, as did the deletion of one partition and the console's page.

**Fix.** The changes ask the catalogue whether the feed was declared (`Author::is_feed`), and the console places a topic as the lanes do. Such a topic may grow to any count but the number of shards, with which the lanes would look for its messages elsewhere.

**Test.** `an_earlier_builds_topic_with_a_feeds_name_is_not_deleted_as_a_feed_and_can_grow`.

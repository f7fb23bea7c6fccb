# A feed's seek by time skipped a fast producer's messages

**Found by** an independent test of the core.

**How it showed.** A producer's clock was 3 s fast. A reset to a message's own publish time gave that message and the later ones on its topic, and nothing on its feed.

**Cause.** A feed went only by [when a message was stored](a-feeds-seek-goes-by-the-brokers-time.md).

**Fix.** It goes by the publish time if that is later, by at most a minute (`time_in_feed`).

**Cost.** One such producer can make everybody's seeks start that much early.

**Limit.** A clock that is further ahead is not believed, since it would drag every seek back by its whole error. Its messages are found by the true time.

**Test.** `a_seek_to_a_messages_own_time_finds_it_in_a_feed_although_its_producers_clock_is_a_little_fast`.

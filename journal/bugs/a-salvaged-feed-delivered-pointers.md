# A salvaged feed delivered its pointers as messages

**Found by** the simulator, seed 7710001010529 at 451d1bec: a feed delivered bytes that no producer had sent.

**Cause.** An operator had given up a part of the shard's state. What was left of a commit had the name of the feed's partition, but not the next record, which says that it is one. The salvage made it a plain topic, whose entries are pointers of eight bytes. A replay that printed the topic's kind at each read showed that.

**Fix.** A salvage knows a feed's partition by its name, as its creation does.

**Test.** `a_feed_delivers_no_pointer_when_all_is_lost_that_follows_its_name_in_the_state`.

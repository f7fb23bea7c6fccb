# A seek by time in a feed also brings messages that were published earlier

**Found by** a review of the promises that had been narrowed.

**How it shows.** Two messages reach the broker late, as after an outage. A seek to the second one's publish time brings both.

**Cause.** A feed's seek goes by when the broker stored a message, and is exact by that time.

**Why it stays.** A subscription has one position, and the publish times of many devices are in no order. So every position that brings all messages published from a time on also brings some earlier ones.
To go by the earlier of the two times would land later, and pass over what a truck with a slow clock sent after that time: a loss in place of a repeat.

**Test.** `known_issue_a_seek_by_time_in_a_feed_passes_what_was_published_earlier`.

# An admission read two moments

**How it showed.** In one simulated run with interrupted requests, a feed delivered a message under another schema's version.

**Cause.** An admission reads its topic's index of schemas and the namespace's feeds side by side, in two requests. The index was read while it was empty. Then another client gave the topic a version, a feed was declared, and the feeds were read. A source numbers its feed's versions on from its own, so the producer was given a number that was too low by one. The commit did not guard the topic's index, since it did not change it. Release 0.1.0 reads in the same way.

**Fix.** Once a feed is found, the topic's index is read again beside the feed's, and the admission begins anew if it has changed. That takes no further round trip.

**Test.** `a_version_that_a_topic_took_just_before_its_feed_is_counted_by_an_admission_under_way`.

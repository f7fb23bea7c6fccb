# A seek took another topic's ID at its word

**How it showed.** `subscriptions seek` with the ID of a message in a neighbouring partition succeeded, and skipped 9 of 10 unacked messages. A client
that sought to an ID which it had saved before its topic was deleted and made anew skipped 4 of 10.

**Cause.** Both looked only at the ID's generation and entry, and not at the tag that says whose it is.

**Fix.** An operator's seek, or a new subscription's start, is refused if the ID has another topic's tag. A client's seek places an ID that may be a
deleted namesake's before all of the topic's messages, as a reader's start already did.

**Cost.** None.

**Test.** `another_topics_id_moves_no_subscription`, `a_seek_to_a_deleted_namesakes_id_skips_nothing`.

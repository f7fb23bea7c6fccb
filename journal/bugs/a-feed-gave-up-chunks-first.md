# A feed lost a chunked message that its source had acknowledged

**Found by** the simulator, in one of 3,000 seeds, minutes after feeds were added.

**Cause.** A topic gives up an unfinished message after a pause, and then refuses its last chunk. A feed's partition did the first by its own clock, but cannot do the second.
Its retention deleted the first pointers, while the source went on waiting and took the last chunk.

**Fix.** A feed gives up only what no source awaits any more. `a_feed_awaits_a_last_chunk_for_as_long_as_its_source_does` shows it, with the bug planted.

**A second way.** A partition follows 1,024 unfinished messages at most, since each commit saves them all. Each of its sources may have as many. The partition forgot the oldest, and retention then deleted its first pointers.

Now it keeps one range for all that it has forgotten, from the earliest one's first pointer on. The range is saved as a crossing without an end, so no format has changed. It ends once no source awaits a message that began in that generation or before.
To refuse new uploads instead would have let one topic's abandoned uploads stop its neighbours, and a replicator cannot be refused.
`a_feed_loses_no_chunked_message_although_its_sources_await_more_than_it_can_follow` shows it.

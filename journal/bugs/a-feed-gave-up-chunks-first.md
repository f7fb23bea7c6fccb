# A feed lost a chunked message that its source had acknowledged

**Found by** the simulator, in one of 3,000 seeds, minutes after feeds were added.

**Cause.** A topic gives up an unfinished message after a pause, and then refuses its last chunk. A feed's partition did the first by its own clock, but cannot do the second.
Its retention deleted the first pointers, while the source went on waiting and took the last chunk.

**Fix.** A feed gives up only what no source awaits any more. `a_feed_awaits_a_last_chunk_for_as_long_as_its_source_does` shows it, with the bug planted.

**What is left.** A partition follows 1,024 unfinished messages at most. If a shard's sources have more, and the oldest is finished after retention has deleted its first pointers, the feed lacks it.

# Abandoned chunks evicted a backlog

**Found by** an independent test of the operator's tools: a backlog of 870 bytes was evicted under a limit of 1 MB.

**Cause.** `excess_end` weighed unread ledgers by their stored bytes, which include the chunks of unfinished messages.

**Fix.** In a topic with chunks it takes the lesser of that and the backlog's own figure.

**Test.** `the_chunks_of_an_abandoned_message_evict_nothing`.

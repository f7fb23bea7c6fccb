# The last message ID named a chunk of an unfinished message

**How it showed.** While a topic ended in a message whose last chunk had not come, `hasMessageAvailable` was true and `readNext` waited. If the producer had died, it waited until somebody published again.

**Cause.** The last ID was that of the last entry, but [a chunked message has its place at its last chunk](chunks-delivered-one-by-one.md).

**Fix.** A topic notes its latest row of chunks of which none is a last one (`topic/uploads.rs`). If it ends in that row, the last ID and its batch size are those of the entry before.

**Cost.** A new record in the state ledger, `EarlyChunks`, of a few bytes in each commit that follows a chunk. Chunks that an older build stored and checkpointed still count.

**Test.** `the_last_id_leaves_out_an_unfinished_message`. The simulator demanded the wrong answer, and now demands the last whole message.

# The simulator's checker overlooked a lookalike's chunks

**Mended**, in the checker.

**How it showed.** Seeds 62060100069170 and 62060100077413 at `3b239131` report that a last chunk is refused although the chunks before it are stored.

**Cause.** In both, a producer is interrupted in the middle of a chunked message. Another instance with the same name then sends a whole message with the same sequence ID, the same number of chunks and the same claimed size. The first returns, and sends its last chunk.

A chunk names its message only by those values, so the later message takes the place of the earlier one. To store the last chunk would acknowledge a message that a consumer might put together from both. The refusal is therefore right, and `a_namesakes_chunks_complete_no_message` asserts it. Simulated messages claim one of 61 sizes, so lookalikes are rare enough that the checker had never met one.

**Fix.** `check/chunks.rs` allows the refusal if the first chunk of such a lookalike lies behind the message's own first chunk in the log. With this change alone, both seeds run as before up to their failure, and then pass. The error now names this cause beside a timeout, and so does the page on the protocol.

# A stall lost a table's chunked value

**Found by** an independent test of the core. The storage nodes paused for 125 s, and a Java table view became ready without one key.

**Cause.** The client had dropped the first chunks. [The log begins such a message again](a-stall-in-mid-message-lost-the-message.md), but a table went on at the next chunk.

**Fix.** Both now ask the same `Pace`.

**Test.** `a_tables_message_begins_again_after_a_stall_that_its_client_does_not_outwait`.

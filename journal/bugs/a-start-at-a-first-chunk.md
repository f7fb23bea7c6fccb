# A start at a chunked message names its first chunk

**The first fault is open, and [spaced IDs](../spaced-ids.md) have mended the second** for all but ledgers of format 2. The arguments below assume dense IDs. Both faults need a message between whose chunks another has ended. Neither loses anything. What follows is argued from the code of Java's client 4.2.4 and C++'s 4.2.0.

## Earlier messages come first

**How it shows.** A topic holds X's first chunk, then M, and then X's last chunk, so its order is M, X. An inclusive reader that starts at X gets M first. So does a consumer that seeks to X.

**Cause.** The client names only X's first chunk, and the broker starts there.

**Why it cannot be mended.** Take a second reader, which has M first in its queue when its connection breaks. Its client names the entry before M, which is X's first chunk too. If it is Python's and has a chosen
subscription name, the two subscribes can be the same bytes, since [it may as well be an application that has restarted](go-reader-repeated-its-last-message.md). The first must not get M, and the second must. Any other reader is told apart only
while its place is remembered, so a rule that skips M would turn a forgotten place into a lost message. A message too many is the lesser fault.

A seek is in the same doubt. An application that resumes after a message may add one to its entry, and seek there. If that is X's first chunk, it is owed M, and its seek is the same bytes as one to X.

**Tests.** `known_issue_a_reader_that_starts_at_an_interleaved_message_gets_no_earlier_one`, and the one after it, which is the second reader.

## `hasMessageAvailable` is false

**How it shows.** Java's Exclusive and Failover consumers get X's first chunk under [a stand-in](chunks-delivered-one-by-one.md), which is above the last ID until a later ledger has a message. An inclusive reader that starts there compares the two.

**Why no other ID will do.** The consumer may have acked M cumulatively, and M may be the entry just before X's last chunk, which may be the topic's last. The client drops a chunk that is not above that ack. So the only ID that is
both high and low enough is X's own.

Under that ID, the client's ack of a part that it has given up is an ack of X. The real ack names every chunk, so a broker might try to ignore one that names X only once. But the client expands an ack when it sends
it, by the chunks that it then knows under that ID. If X has come again by then, the ack of the part leaves as the ack of the whole, and X is lost if the application fails before it has dealt with it.

**Why no other answer will do.** An answer that is as high as the stand-in is remembered, and the reader then says that more is available when it has read everything.

**What was weighed, and not built.** The client says yes without asking if its queue holds anything, and it replaces its start when it reconnects with a message queued. So a broker could deliver X before it answers the subscribe, or deliver it,
evict the reader and only then answer the question. Both depend on [when the client has sorted X into its queue](java-skipped-messages-at-a-move.md), which no broker can learn, and neither helps a reader without a queue.

**Test.** `no_first_chunk_has_an_id_beyond_the_last_id`.

# Go's reader skipped a message after two quick seeks

**How it showed.** Stock readers of 0.21 that were not inclusive sought at random, up to three times in a row, among unloads. 15 of 7,200 replays lacked an entry: one reader sought to the eighth message and read
`8 10 11`. The missing entry was always that to which an earlier seek had just led.

**Cause.** The client acks the entry that it discards at its start. If that arrives while the next seek is under way, the ack is gathered after the seek has emptied the list, and is sent up to 100 ms later. Traces of the client showed two ways to lose the entry then.

- The broker [ignores such acks](acks-outlived-a-seek.md), by a mark in the subscription. But Go's reader is sent back once when it attaches, and its subscription is then made anew, without the mark. So the ack counted, and the entry was never sent.
- If the reader had sought into the same entry again, that could arrive while the client still held the ack. The client then dropped it as a duplicate.

**Fix.** A subscription that is made anew where a seek has put Go's reader gets the mark again (`doubts_acks_from` in `operations/readers.rs`), and is sent nothing for 150 ms.
At a later attach, or a later owner, the seek may no longer be known. The broker then sets the mark after the first entry, for any such reader that has not named a later start.

**An attempt that failed.** At first the whole mark was set at every attach until the reader had moved on. An inclusive reader that took its first message just as its topic was unloaded then got that twice, in 24 of 600 replays.
So it is set only until an attach has been served.

**What is left.** The entry that was sought to is not guarded if the ack outlasts a further reconnection, or if the client holds its ack for longer than the quiet. Neither has been seen.

**Cost.** Go's reader, or its consumer that is not durable, gets its first message 150 ms later after a seek.

**Tests.** `gos_reader_skips_nothing_for_an_ack_from_before_its_seek`, `gos_reader_is_sent_nothing_while_it_may_hold_an_ack_from_before_its_seek`.
`gos_reader_that_has_been_served_since_its_seek_may_ack_across_a_reconnection` guards against the failed attempt.

# Go's reader skipped a message after two quick seeks

**How it showed.** Stock readers of 0.21 that were not inclusive sought at random, up to three times in a row, among unloads. 15 of 7,200 replays lacked an entry: one reader sought to the eighth message and read
`8 10 11`. The missing entry was always that to which an earlier seek had just led.

**Cause.** The client acks the entry that it discards at its start. If that arrives while the next seek is under way, the ack is gathered after the seek has emptied the list, and is sent up to 100 ms later. Traces of the client showed two ways to lose the entry then.

- The broker [ignores such acks](acks-outlived-a-seek.md), by a mark in the subscription. But Go's reader is sent back once when it attaches, and its subscription is then made anew, without the mark. So the ack counted, and the entry was never sent.
- If the reader had sought into the same entry again, that could arrive while the client still held the ack. The client then dropped it as a duplicate.

**Fix.** A subscription that is made anew where a seek has put Go's reader gets the mark again (`doubts_acks_from` in `operations/readers.rs`), and is sent nothing for 150 ms.
At a later attach, or a later owner, the seek may no longer be known. The broker then sets the mark after the first entry, for any such reader that has not named a later start.

**Durable consumers too.** They keep the mark, but at first were given no quiet, and so met the second way. Stock consumers of 0.17 and 0.21 lacked an entry in 3 of about 13,000 replays. The late ack then counted, so the subscription never
sent that entry again. Now a durable subscription is also sent nothing for 150 ms when a consumer of Go's returns from a seek to an ID. Only such a seek gives that client a start to discard at.

**And a subscription that is not made anew.** A Shared consumer that is not durable, or a reader before release 0.20, is not sent back, and returns to the subscription that its seek has kept. That had the mark but no quiet, and such a
Shared consumer still lacked an entry in 1 of about 3,100 replays. It now gets the quiet as well.

**An attempt that failed.** At first the whole mark was set at every attach until the reader had moved on. An inclusive reader that took its first message just as its topic was unloaded then got that twice, in 24 of 600 replays.
So it is set only until an attach has been served.

**What is left.** If the ack outlasts a further reconnection, a reader's entry that was sought to is not guarded, nor any entry of a consumer that is not durable. The failed attempt was meant for that.
And any entry is dropped if the client holds its ack for longer than the quiet,
because it stands still or has been given a longer time to group acks. No fixed quiet covers that, and no command makes the client send what it holds. An ack that comes afterwards looks just like that of a message which was taken.
`known_issue_gos_reader_skips_nothing_for_an_ack_that_outlasts_its_seek_and_a_move` and `known_issue_gos_reader_skips_nothing_although_its_client_holds_an_ack_long_after_its_seek` are expected to fail.
With the whole fix, stock consumers of 0.19 and 0.21 lacked an entry in 1 of about 42,000 replays on a busy machine. That one was not durable, and its topic was being unloaded again and again. It was not traced.

**Cost.** Go's reader, or its consumer that is not durable, gets its first message 150 ms later after a seek. A durable consumer of Go's does after a seek to an ID, and so do the others on its subscription.
Each attach renews that quiet until the durable consumer has granted permits, so the others wait for as long as it attaches again within 150 ms and grants none.
Likewise nobody on the subscription is sent anything while a consumer seeks again and again within 150 ms. Stock consumers got every message once such a run had ended.

**Tests.** `gos_reader_skips_nothing_for_an_ack_from_before_its_seek`, `gos_reader_is_sent_nothing_while_it_may_hold_an_ack_from_before_its_seek`,
`gos_durable_consumer_is_sent_nothing_while_it_may_hold_an_ack_from_before_its_seek`,
`gos_shared_consumer_or_older_reader_is_also_sent_nothing_while_it_may_hold_an_ack_from_before_its_seek`. `gos_reader_that_has_been_served_since_its_seek_may_ack_across_a_reconnection` guards against the failed attempt.
`gos_consumer_that_keeps_reconnecting_after_a_seek_does_not_keep_its_subscription_quiet` shows that the quiet ends.

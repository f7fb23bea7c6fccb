# Go's consumer acted late on its first answer, and dropped a message

**How it showed.** In one check of the promises, on an overloaded machine, a Failover consumer of Go's was given entry 19 without entry 18 after a planned move. It acked one by one, so
entry 18 went to another consumer 11 s later. A cumulative ack would have lost it.

**Cause.** The owner [makes a returning consumer subscribe twice](go-subscribed-twice.md), and answers both with success. For each success, the client tells its dispatcher from a new goroutine.
The dispatcher then drops the entry in its hand, and grants a whole queue of permits. The owner counted on the first grant coming before the second answer. Here it came 65 ms after that,
and 203 ms after its own answer. The owner took it for the second and delivered. The second grant came 100 ms later, and the entry in hand was gone.

**Fix.** The owner counts its answers to a consumer's subscribes in a row, and delivers only once each has had its grant (`quirks/second_attach.rs`). Only one of those grants counts, since a queue that is granted twice overflows (`topics/go-grants-twice`). That holds also if
the client subscribes twice by itself, on a Shared subscription too.

A consumer without a queue grants nothing for an answer, but one permit for each call, and so looks like one whose queue is one long. So a wait that began with a grant of one permit ends after a second, and any other
after 20 s. In both cases the client must first answer a ping, so that a pause of its process does not use the time up.

The first form of this fix counted only on one connection, and a client whose goroutines were delayed by up to 400 ms still skipped a message in 8 of 48 consumers, against 33 before. The client closes a connection on which
any subscribe is told to try again, as a reader's is, and a grant then came on the next one. So the lane remembers a consumer that leaves with answers unheeded (`quirks/unheeded_answers.rs`). Those grants may have been lost, so they too are awaited for only a second.
The same client then skipped nothing in one run of 48 consumers.

**What the fix broke at first.** Three waits were for grants that could not come, and stock clients met each.

- A Shared consumer whose connection had once broken before its grant left a note that nothing took. When it later subscribed twice, it got nothing for 20 s. The count now comes from the attachment that is replaced, if there is one.
- A grant that crossed its consumer's eviction was not counted. So a consumer that sought at once could wait a second, and a reader that starts at the latest message inclusively always seeks at once. The client's own `TestReaderWithSeekByID` failed of that.
- A consumer without a queue heeds no answer, so its count grew with each reconnection that it slept through, and each call with a short deadline began the second anew. Now three earlier answers count at most.

**Rejected.** To refuse the first subscribe starts no goroutine, but the client then does not use up the reconnection that it has noted, which is the purpose. To hold the second answer until the first grant has come
needs the same way out, and makes the wait count against the client's timeout.

**What is left.** A grant names no answer. So one for an earlier owner's answer is taken for the first of the two, if its goroutine is held up for the whole of a reconnection.
A message is then dropped only if the last goroutine is over 100 ms late as well. No broker can tell that grant from the right one, and to wait for a third would stall every other consumer. The same
holds for a goroutine that outlasts the wait above while its client answers pings.

A consumer without a queue sends nothing at all when its dispatcher hears of an answer, so no broker can wait for that. It drops a message if the news and the message reach the dispatcher together, over 100 ms late, and that `Receive` then waits until its deadline.

**Cost.** A consumer without a queue that was not in `Receive` while it reconnected gets its next message a second later, or up to three if its calls have shorter deadlines. A second is also lost by any whose connection broke between an answer and its grant.

**Tests.** `gos_consumer_is_sent_nothing_until_it_has_acted_on_both_answers`, `gos_shared_consumer_that_subscribes_twice_is_sent_nothing_until_it_has_acted_on_both_answers`,
`gos_consumer_does_not_wait_if_its_first_grant_comes_before_the_second_answer`, `gos_consumer_is_served_in_the_end_if_it_has_no_queue_or_a_grant_never_comes`,
`gos_shared_consumer_that_subscribes_twice_does_not_wait_for_a_grant_that_was_lost_with_a_connection`, `gos_consumer_does_not_wait_for_a_grant_that_has_crossed_its_seek`,
`gos_consumer_without_a_queue_does_not_wait_longer_for_each_reconnection_that_it_has_slept_through`, `a_grant_for_an_answer_on_an_earlier_connection_is_awaited_but_not_for_long`, and the case `topics/go-starved-consumers`.
That case starves the stock client, and shows that no kind of queue stalls. It did not show the skip even before the fix; for that, a random sleep was compiled into the goroutine.
`known_issue_gos_consumer_is_sent_nothing_until_it_has_acted_on_an_earlier_owners_answer_too` and `known_issue_gos_consumer_without_a_queue_is_sent_nothing_until_it_has_acted_on_its_answers` show what is left.

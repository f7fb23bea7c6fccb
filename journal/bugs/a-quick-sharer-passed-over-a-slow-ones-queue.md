# Java consumers that shared a subscription without durability lost messages at a move

**How it showed.** Two Java consumers shared a `NonDurable` subscription. After each move of the topic, or a broken connection, neither got what the slower one had had in its queue.

**Cause.** Such a subscription ends with its last consumer. Each consumer that returns names the message before its own queue, but only the first one's word counted, since it made the subscription anew.

**Fix.** A subscription remembers where it began. If a returning consumer of a Shared or Key_Shared one has not got that far, the others are sent away and it goes back to that consumer's place.
A consumer that is new has no place, and moves nothing. Java's client also discards the entry that it names, which may have been in the other's queue. So that entry goes to another consumer, if there is one.

**Rejected.** To begin always at the oldest unacked entry would be simpler. But a lone consumer discards the entry that it names without acking it, so each reconnection would repeat all since the one before.

**An attempt that was undone.** A consumer's saved place has its first unacked entry, and a reader is told apart by its first subscribe. So we had every returning consumer go on from there. But a place has no gaps. With release 4.2.4, an
Exclusive consumer that had acked 99 of 100 messages got 99 again after a crash, and would have at every reconnection for as long as it left the first one unacked. One that never acks would get its whole topic. The application has had each of those
messages, so the subscription now goes back only if the consumer gives them back.

**A second attempt that failed.** We then kept the gaps between a subscription's acks, and the end of its highest ack, and had a returning consumer sent the gaps and nothing else. The trial kept them in memory, across unloads.
It did bring back an unacked message, and repeated no acked one. But that message is then the last that the client has taken, so the client names it at its next reconnection and discards it from then on, even after a nack.
An application took ten messages, and nacked the fourth each time that it came before a second unload. With the gaps it got that message once between the unloads and never again, so it was lost. Without them it got it when
its nack fell due, after both. That held for Shared and Exclusive consumers of releases 2.10.6, 3.0.7 and 4.2.4, in six runs of six. A rolling restart within the delay of a nack is ordinary, so the gaps were not given a format.
To send them only once the two minutes for a nack are over would narrow that harm to longer delays and slower applications. That was not tried.

**What is left.** An unacked message before every place that is named does not come again by itself, as with Pulsar. It may have been redelivered to the back of a queue. [One that is nacked later](a-nack-outlived-its-subscription.md) does.
`known_issue_what_a_consumer_without_durability_has_left_unacked_comes_again` is expected to fail.

**Cost.** When the subscription goes back, what the quicker consumers had acked since that place comes again, and they reconnect once more.

**Tests.** `what_a_slow_sharer_had_queued_comes_again_although_a_quick_one_returns_first`, `a_sharer_is_not_sent_the_entry_that_it_would_discard_if_another_can_have_it`,
`a_slow_sharer_misses_nothing_although_the_quick_one_has_returned_twice`, `a_sharer_that_is_new_or_has_missed_nothing_disturbs_no_other`, and the case `topics/java-shares-without-durability`.

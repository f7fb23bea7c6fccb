# A paced Go consumer got nothing more after a nack

**How it showed.** In the simulator, with seeds 64427400014654 and 72914800011703 at `c2a6fd2`, a consumer of Go's that [is paced](go-discards-after-a-seek.md) acked a part of a batch, asked for the rest again,
and was never served again. Release 0.21 of the real client stalled in the same way in `topics/go-seeker-short-of-memory`. Nothing was lost, and a reconnection ended it.

**Cause.** The broker sends such a consumer an entry only once it has granted permits for all of the last one. If the two counts differ, the broker waits for permits that never come. Its way out was to send the consumer away
once it had acked that entry. An entry that is nacked is not acked until it has come again, so each waited for the other. There are two ways for the counts to part.

- A queue that scales by itself is halved when its client is short of memory, and the client takes the difference off its count. The pacing knew only of growth. This is what the real client showed.
- A grant as large as the queue, after another large one, is taken for a doubling. The simulator's client grants for a whole batch at once, and so brought that about with a queue of four. The real client counts the messages that it hands over
  one by one. From its source, it can do the same only with a queue of two or three, when two of its threads count at the same moment. So the simulator's client is coarser than the real one, but it was left as it is.

**Fix.** Housekeeping has two more signs of a wrong count (`quirks/empty_queue.rs`). If either holds at two looks while permits are still owed, the consumer is sent away. That resets its count, and loses nothing, since its queue is empty.

- It has given back an entry of one message, so it has handed over all of it.
- It has made a grant that is smaller than a step, so its queue is shorter than the broker believes.

A consumer that has given back a batch may just be slow with the rest. It is sent two steps of padding, and the grants for those show the step. That is repeated at the 4th look, the 16th and so on.

**What failed at first.** Nacks that were waiting for their turn were dropped with the consumer, so their entries came again with the same count of redeliveries. With the real client, two large entries then shrank
the queue anew after each attach, and would never have reached a dead letter topic. Those nacks now count (`a_nack_counts_as_a_redelivery_although_its_consumer_is_sent_away_for_its_count`).

The padding was at first sent only once, so a queue that shrank after that stalled as before (`gos_consumer_goes_on_although_its_queue_shrinks_long_after_its_nack`).

**Rejected.** To forgive the permits, and go on without a new attach, would be quicker. But a nack can be for an earlier delivery, and the next entry would then be queued behind one in hand, which risks a loss. To send a consumer away for any nack had been tried before. A slow application then never finished a batch.

**Cost.** An application that nacks a message, and is still busy with that batch at housekeeping's next look, has a queue's length of warnings in its client's log, and again whenever that time has grown fourfold. A consumer whose queue has shrunk pauses for up to 15 s,
and then gets what it had not acked again. If the queue shrinks long after the nack of a batch, the pause lasts until the next padding: up to three times as long as that nack is old.

**What is left.** A consumer whose queue has shrunk may grant nothing at all, and then looks like one whose application has not taken the entry. It goes on once the application acks or nacks that entry. If the application
first waits for more messages, it waits until the next reconnection. A queue that shrinks to one from two or three keeps its step, as does one that goes from five by two to four, so there the nack of a batch does not help either. To send away every consumer that is silent for long would have
slow applications get their messages twice, and a slow batch never end. And since unacked entries come first after an attach, an application that nacks without end the very entries that
shrink its queue gets only those.

**Tests.** `gos_consumer_goes_on_after_a_nack_although_its_queue_has_shrunk`, `gos_consumer_goes_on_after_a_nack_although_a_grant_was_taken_for_a_doubling` and the case above fail without the fix.
`a_consumer_that_rests_in_a_batch_that_it_has_given_back_is_sent_padding_ever_more_seldom` bounds the padding. What is left is shown by `known_issue_gos_consumer_goes_on_without_an_ack_although_its_queue_has_shrunk`,
`known_issue_gos_consumer_goes_on_after_the_nack_of_a_batch_although_its_queue_has_shrunk_to_one` and `known_issue_gos_consumer_gets_past_an_entry_that_always_shrinks_its_queue_and_is_always_nacked`.

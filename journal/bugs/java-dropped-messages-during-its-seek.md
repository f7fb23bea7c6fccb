# Java's consumer of several partitions dropped messages during its seek

**How it showed.** A Java reader of a partitioned topic sought back, and then never got the first messages of some partitions. It needed no fault, only a busy machine.

**Cause.** The client seeks on every partition at once, and throws away what reaches it before the last has answered. A partition that has answered is subscribed again 100 ms later, and was served at once.
So messages were lost whenever one partition's seek took 100 ms longer than another's, as a search by time can.

**Fix.** After the seek of a Java consumer that may be one of several, its subscription is sent nothing for 750 ms. That is a consumer of a partition, unless it is named as a lone reader is, under any prefix, or one that is named as a reader of several topics is.

The broker could also make one seek late by itself: it [put a seek off for a planned move, or passed it on after a takeover](question-crosses-a-move.md), for seconds, and then reported success. Such a consumer's seek is now carried out
at once before a move, and fails if a takeover comes first, so that the application seeks again. This was shown with a scripted client, in `a_seek_of_javas_reader_of_several_topics_never_waits_for_a_move`.

The quiet itself was kept only in the subscription's memory. So a move ended it, as did an unload for a reader, and a seek that crossed an unload had none. That seek now has it too. And it begins anew when such a consumer attaches to
a subscription that may have just sought: a durable one that was loaded with the record of a seek, or that of a returning reader which has taken nothing since its start or its seek. No format has changed for that.

A snapshot kept the record of a seek only while there was something to replay. So a move still ended the quiet of a durable subscription that had sought to its topic's end, if a snapshot came in between.
A snapshot now keeps that record until the subscription has sent an entry (`the_quiet_after_a_seek_to_the_end_outlasts_a_snapshot_and_a_move`). This was shown with a scripted client.

**A proof that was wrong.** We argued that the client says nothing when its last seek ends: it grants a whole queue of permits then, but only on the partitions that are connected, and a seek sends each away.
But the broker chooses when to send it away, and a partition that has been sent anything is connected. So that grant is now used in two ways, for releases 3.0.7 to 3.0.x and from 3.3 on. The sources of 3.0.7, 3.3.0 and 4.2.4 have it.

- **A reader is sent nothing until it has come.** Its drawn subscription name shows that it has several parts. Its seek is answered while it stays attached, and it is sent away 100 ms after its next grant, or after a minute without one.
  An unload spares it meanwhile. With one seek two seconds late, releases 3.0.7, 3.3.0, 4.0.7 and 4.2.4 now read every message once, with queues of 1, 2 and 1,000, with chunks, and with a listener.
- **A durable consumer gets what it has dropped again.** It cannot be made to wait, since a lone consumer of a partition sends the same subscribe and never grants so. But if its second grant after an attach is no smaller than its first,
  and it has not acked the first entry that it was sent, it is evicted after the usual quiet. Before, the dropped messages came only at its next reconnection.

**A bug in that fix.** At first any unacked message sufficed, since we took every other second grant to be for half a queue. But a consumer that is paused, empties its queue and resumes grants all of it.
With releases 3.0.7, 3.3.0, 4.0.7 and 4.2.4 it then waited for two seconds, and got its unacked messages twice. If any entry has been dropped then the first has, so an ack of that now spares it.
Java gathers acks for 100 ms but grants at once, so an application that acked and then resumed was still evicted. The ack therefore counts until the quiet before the eviction ends, which is 400 ms at the least, and such a consumer only waits that out.
Without that ack the two cannot be told apart: a consumer with a listener gives back no permit for what it drops, so it too grants exactly one queue, and has acked nothing. We then deliver again.

**What is left.** For all others the loss remains if one seek takes longer than 750 ms, counting [the wait before it](java-sorted-a-message-after-its-seek.md), or 100 ms if a consumer lists several topics without partitions.

- A durable consumer that acks cumulatively. The client drops only the first message, and keeps the later ones in the partition's queue. So whatever is sent again comes behind them, and is discarded as acked. One with a queue under four is not watched.
- A durable consumer whose application acks its copy of the first entry from before the seek, while the seek is under way. It is then spared. But each earlier seek can leave the client one more waiting receive, and so make it drop one more message.
  With release 4.2.4 and two seeks, the second message was dropped too. It stays unacked, and comes at the next reconnection.
  `known_issue_what_javas_consumer_drops_after_two_seeks_comes_again_although_it_acks_an_old_copy` shows it, and is expected to fail.
- A consumer that is not durable, and a reader with a chosen subscription name. Either looks like a lone one, and names the dropped message as taken when it returns.
- A reader that loses its connection or its owner while it waits. The grant may then go nowhere, so it gets the 750 ms.
  With release 4.2.4 and one of eight seeks three seconds late, a kill of one broker in three cost 3 of 64 messages, and a planned stop 2. With `c2a6fd2` either cost 7.
- A reader that has started at the latest message, and seeks to an ID. An inclusive one makes such a seek by itself in `hasMessageAvailable`, on one partition, and grants nothing after it.
  So its [seeks onwards in the next minute](java-reader-was-held-after-its-own-seek.md) are not held either.

To hold every consumer of a partition for longer would outlast the second for which applications often wait for a message, and a lone one would pay that at each seek.

**An attempt that failed.** We closed every Java consumer just before its first subscribe was answered. That does tell the two apart in releases 2.10.6, 3.0.7 and 4.2.4: a lone consumer still grants its first permits, and a part of several
grants none before it has subscribed again. A lone one without a queue grants none either. But `subscribe` then returns a consumer that is not connected, so every ordinary application is exposed to what it does next. A seek at once failed
in nine runs of nine with 2.10.6, and took 130 to 300 ms longer with the others. An `unsubscribe` at once failed with all three. A later owner could not repeat the trial either, since a part that reconnects grants as a lone one does.

**Cost.** Such a consumer gets its first message 750 ms after a seek, and not 100 ms. That includes a consumer of one partition that is alone, and a reader of one whose subscription's name is chosen.
The seek itself is answered no later, so the holds of consumers that seek in turn overlap. It fails more often at a move than other seeks do.
After a reconnection, such a reader waits 750 ms more if it has had no message from that topic yet. So does a durable consumer after a move, if its seek is recent, it is still replaying, or it has been sent nothing since.
A reader's next seek or question can cross its late eviction, as it can an unload. A seek that its client has given up on may have no grant after it, and the reader then waits for a minute, or until it seeks again. A durable consumer that is evicted for its grant gets all that it has not acked within four seconds again, or within 400 ms if it is Shared, behind later messages.

**Tests.** `javas_reader_of_several_topics_is_sent_nothing_while_its_other_seeks_may_be_unanswered`, `the_quiet_after_one_of_javas_several_seeks_outlasts_a_move_or_an_unload`,
`a_seek_of_javas_reader_of_several_topics_is_followed_by_quiet_although_it_crosses_an_unload`, and the cases `topics/java-seeks-partitions` and `topics/java-seeks-partitions-through-an-unload`.
For the grant: `javas_reader_of_several_topics_is_sent_nothing_until_it_shows_that_its_other_seeks_have_ended` and the two after it, `what_javas_consumer_has_dropped_during_its_other_seeks_comes_again`,
`javas_ordinary_grants_after_a_seek_cost_it_nothing`, and the cases `topics/java-reader-seeks-a-slow-partition` and `topics/java-consumer-seeks-a-slow-partition`.
For the pause: `javas_consumer_may_pause_after_a_seek_once_it_has_acked_its_first_message` and `an_ack_that_java_sends_just_after_it_resumes_spares_it_too_but_not_from_an_unload`.
`known_issue_javas_consumer_of_several_topics_is_sent_nothing_however_long_its_other_seeks_take` and `known_issue_javas_consumer_may_pause_after_a_seek_although_it_has_acked_nothing` are expected to fail.

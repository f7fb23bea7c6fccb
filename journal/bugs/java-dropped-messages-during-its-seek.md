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

**What is left.** The loss remains if one seek takes longer than 750 ms, counting [the wait before it](java-sorted-a-message-after-its-seek.md), or if a consumer that is not a reader lists several topics without partitions. No broker can mend it wholly. The partitions have other owners, and the client
says nothing when its last seek ends: it grants more permits then, but only on the partitions that are connected at that moment. So a client that still waits sends the same bytes as one that had finished before it
reconnected. To hold every Java consumer would slow all seeks, and a longer hold would outlast the second for which applications often wait for a message.

**Cost.** Such a consumer gets its first message 750 ms after a seek, and not 100 ms. That includes a consumer of one partition that is alone, and a reader of one whose subscription's name is chosen.
The seek itself is answered no later, so the holds of consumers that seek in turn overlap. It fails more often at a move than other seeks do.
After a reconnection, such a reader waits 750 ms more if it has had no message from that topic yet. So does a durable consumer after a move, if its seek is recent, it is still replaying, or it has been sent nothing since.

**Tests.** `javas_reader_of_several_topics_is_sent_nothing_while_its_other_seeks_may_be_unanswered`, `the_quiet_after_one_of_javas_several_seeks_outlasts_a_move_or_an_unload`,
`a_seek_of_javas_reader_of_several_topics_is_followed_by_quiet_although_it_crosses_an_unload`, and the cases `topics/java-seeks-partitions` and `topics/java-seeks-partitions-through-an-unload`.
`known_issue_javas_reader_of_several_topics_is_sent_nothing_however_long_its_other_seeks_take` is expected to fail.

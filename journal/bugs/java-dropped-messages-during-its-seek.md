# Java's consumer of several partitions dropped messages during its seek

**How it showed.** A Java reader of a partitioned topic sought back, and then never got the first messages of some partitions. It needed no fault, only a busy machine.

**Cause.** The client seeks on every partition at once, and throws away what reaches it before the last has answered. A partition that has answered is subscribed again 100 ms later, and was served at once.
So messages were lost whenever one partition's seek took 100 ms longer than another's, as a search by time can.

**Fix.** After the seek of a Java consumer that may be one of several, its subscription is sent nothing for 750 ms. That is a consumer of a partition, unless it is named as a lone reader is, under any prefix, or one that is named as a reader of several topics is.

The broker could also make one seek late by itself: it [put a seek off for a planned move, or passed it on after a takeover](question-crosses-a-move.md), for seconds, and then reported success. Such a consumer's seek is now carried out
at once before a move, and fails if a takeover comes first, so that the application seeks again. This was shown with a scripted client, in `a_seek_of_javas_reader_of_several_topics_never_waits_for_a_move`.

**What is left.** The loss remains if one seek takes longer than 750 ms, counting [the wait before it](java-sorted-a-message-after-its-seek.md), if a move or an unload just then cuts the quiet short, or if a consumer that is not a reader lists several topics without partitions. No broker can mend it wholly. The partitions have other owners, and the client
says nothing when its last seek ends: it grants more permits then, but only on the partitions that are connected at that moment. So a client that still waits sends the same bytes as one that had finished before it
reconnected. To hold every Java consumer would slow all seeks, and a longer hold would outlast the second for which applications often wait for a message.

**Cost.** Such a consumer gets its first message 750 ms after a seek, and not 100 ms. That includes a consumer of one partition that is alone, and a reader of one whose subscription's name is chosen.
The seek itself is answered no later, so the holds of consumers that seek in turn overlap. It fails more often at a move than other seeks do.

**Tests.** `javas_reader_of_several_topics_is_sent_nothing_while_its_other_seeks_may_be_unanswered` and the case `topics/java-seeks-partitions`.
`known_issue_javas_reader_of_several_topics_is_sent_nothing_however_long_its_other_seeks_take` is expected to fail.

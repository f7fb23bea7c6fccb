# Java's reader of several partitions was held after a seek of its client's own

**How it showed.** A reader of a partitioned topic began at the latest message, inclusively, and `hasMessageAvailable` was called twice within milliseconds. Both calls said yes, and no message came.
With release 4.2.4 that befell 4 of 11 such readers, and none with `c2a6fd2`. It was a bug in [the wait for the end of a seek](java-dropped-messages-during-its-seek.md), and was never released.

**Cause.** Each call asks a partition for its last ID and then seeks there, and no grant of permits follows such a seek. The broker knew that of the first, because the reader's start was still the latest.
But it took the second for the application's, and waited a minute for a grant.

**Fix.** The owner notes the first such seek with the reader's place. For a minute, a further seek to that ID or a later one may be the client's own too, and so is not held. A seek back, or to a time, is held as before.

**Cost.** If an application begins at the latest message and seeks to an ID, its seeks onwards in the next minute have only the 750 ms of quiet, as its first has.

At first the note was not saved, so the reader still waited for a minute if its topic changed owner between the two seeks. It is now saved with the place, and the next owner counts the minute anew.

**Tests.** `a_reader_that_is_asked_twice_at_once_for_a_message_is_not_held_at_its_second_seek` and `a_seek_back_or_a_much_later_one_is_not_taken_for_the_clients_own`.
`a_reader_that_is_asked_twice_at_once_is_not_held_although_its_topic_moves`.

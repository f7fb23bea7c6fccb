# A reader with a queue of one read nothing after its start ID

**How it showed.** A Python reader with `receiver_queue_size=1` that started after a saved ID waited for ever.

**Cause.** The broker sends the entry that a reader names, since only the client knows whether it is wanted. The C++ and Java clients discard it,
and do not give its permit back.

**Fix.** If that entry took the last permit, and neither an ack nor a permit follows within a second, the broker gives the permit back. Doing so at
once would overfill an inclusive reader that has no queue, which drops the extra message.

**Cost.** Such a reader waits a second at each attach.

**Test.** `the_only_permit_of_a_reader_is_not_lost_with_the_entry_that_it_discards`.

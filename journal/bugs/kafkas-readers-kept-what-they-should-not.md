# Kafka's readers kept records that they should have let go

**Found by** a model tester, in two ways. Neither needs a fault.

**How it showed.** A third of the requests to delete all records of a topic failed with `POLICY_VIOLATION` while producers wrote, although nobody read the topic. And a consumer that made no fetch for 20 s was then sent records whose time to live of 3 s had run out.

**Cause.** A deletion finds its place with a reader of its own, which held whatever had come since it attached. A fetch's reader reads ahead, and handed that out however long it had waited.

**Fix.** A deletion first moves its own reader. A fetch drops the entries that its subscription has passed meanwhile.

**Cost.** None.

**Tests.** `a_deletion_up_to_the_end_is_not_held_up_by_its_own_reader` and `what_has_expired_since_it_was_read_ahead_is_not_sent`.

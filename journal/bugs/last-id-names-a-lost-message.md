# The last ID named a message that had been given up

**How it showed.** After `cluster accept-loss` had given up a topic's last message, `has_message_available` stayed true, and the read that followed blocked.

**Cause.** A lost entry keeps its place in its topic, and the last ID was simply that of the last place.

**Fix.** The answer steps back over the ranges that the generations' records list as lost. It then names no index within a batch, since that size is not kept.

**Cost.** None.

**Test.** `the_last_id_is_not_that_of_a_lost_message`.

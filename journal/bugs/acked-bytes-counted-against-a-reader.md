# Acked bytes counted against a consumer that is not durable

**Found by** an independent test of the clients. It held one tiny message, acked 8 MB after it, and lost it to a backlog limit of 2 MB.

**Cause.** Retention passed such a subscription by the topic's bytes, acked or not.

**Fix.** `held_from` weighs its own cursor, as eviction does for a durable one.

**Test.** `acked_messages_do_not_count_against_a_consumer_that_is_not_durable`.

**Why limits pass a reader at all.** Without that, one hung reader keeps all that its topic takes, whatever an operator sets, and full disks stop every tenant. A reader loses only what a durable subscription would, only once retention wants it, and the drop is counted.

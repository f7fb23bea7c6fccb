# A limit of zero unacked entries starved every consumer

**Found by** an independent reading of the settings against the product. With `unacked_entries_max = 0` no consumer got anything, not even an
Exclusive one, to which the limit does not apply. A topic's own limit of zero has always meant no limit, as in Pulsar.

**Cause.** Only the topic's value was looked at for a zero.

**Fix.** Zero means no limit, wherever it comes from. The setting's text also spoke of a namespace's limit, but only topics have one. It cost nothing.

**Test.** `a_brokers_limit_of_zero_unacked_entries_means_no_limit_as_a_topics_does`.

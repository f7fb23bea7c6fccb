# 90,000 subscriptions stalled a lane until it lost its shards

**Symptom.** While one tenant made subscriptions with long names on one topic, the others waited 4 to 10 s.

**Found by** an independent audit.

**Cause.** A subscription was found by comparing every name, nothing limited their number, and a turn lasted until every socket
had been read.

**Fix.** Subscriptions have an index by name, and limits by count and by memory. In a long turn each tenant gets one time slice.

**Test.** `subscriptions_are_limited_by_memory_however_they_are_made`,
`a_topics_subscriptions_and_a_subscriptions_consumers_are_limited_in_number`, `in_a_long_turn_a_holder_waits_once_it_has_had_its_share_and_another_does_not`.

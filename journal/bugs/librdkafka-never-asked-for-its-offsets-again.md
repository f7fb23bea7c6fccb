# librdkafka never asked for its offsets again

**Found by** [the promise check](../promise-check-runs.md#what-groups-hold-and-meet), at a broker's clean stop.

**How it showed.** A group's coordinator moved between a member's assignment and its request for the offsets. The member kept its partitions and read nothing from them.

**Cause.** librdkafka does not repeat that request after `NOT_COORDINATOR`. A move causes no rebalance here, so nothing made it start again.

**Fix.** A request for offsets that fails for a passing reason gets no answer. Its connection is closed, after which every client finds the coordinator and asks again.

**Tests.** `an_offset_is_not_told_while_its_topics_owner_cannot_vouch_for_it`, which expected the code before and now expects the end of the connection, and the case `kafka/a-group-moves-before-its-offsets-are-told`.

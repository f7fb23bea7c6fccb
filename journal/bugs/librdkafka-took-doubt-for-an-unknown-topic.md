# librdkafka took a broker's doubt for an unknown topic

**Found by** the promise check, twice. A group was told `UNKNOWN_TOPIC_OR_PART` for topics that exist, a second after a paused broker had woken without etcd. **It is the client's fault, and stays.** The server's answer is right.

**A wrong guess.** We expected a place in our code that gave that code in doubt, and meant to make it a retriable one. There is none. The code comes only from the catalogue's own "not found", from the admin API's 404, from a name or an index that no partition can have, and from an owner that has seen the topic deleted.

**Cause.** The woken broker's lease of the limits had run out, so it could not know that a partitioned topic had not grown. Its answer to `Metadata` was `LEADER_NOT_AVAILABLE` for the whole topic. librdkafka remembers nothing from such an answer. A member that has just started then looks its subscription up in what it remembers, finds nothing, and tells the application that the topic is unknown. By its source, it does so for every code that should be retried, from any server. We have not shown that against Apache Kafka.

| Option | Verdict |
|---|---|
| Close the connection, so that the client asks another broker | Built, in the commit "Try hanging up on a Kafka client when a topic's partitions are in doubt", and taken back. The error is gone, but the member got no record in the 90 s that we waited after the cluster had healed. librdkafka 2.17 does not repeat a join's request for metadata that has failed so, and by its source it waits for its periodic refresh, which comes every five minutes. |
| Give the last known partitions, without leaders | Not built. If the topic has grown, a producer puts its keys into the wrong partitions. |
| Hold the answer until the doubt ends | Not built. Every client that asks a broker which is cut off would wait for its timeout, where it now asks another at once. librdkafka would then stall as in the first row. |
| Keep the retriable error | **Chosen.** The member is told once, and carries on. |

**Tests.** `a_lane_that_cannot_tell_a_topics_partitions_has_its_client_try_again` holds the answer on the wire. The case `kafka/librdkafka-takes-doubt-for-an-unknown-topic` shows the client's error, and demands that the member then gets its record.

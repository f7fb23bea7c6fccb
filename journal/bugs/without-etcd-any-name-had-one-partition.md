# Without etcd, Kafka's clients were told that any name has one partition

**Found by** reading every answer that `Metadata` gives in doubt, and then shown with librdkafka. Of 16 keys, 12 had their records in two partitions, and so lost their order. Release 0.1.0 does not serve Kafka's clients.

**Cause.** A lane hears of every partitioned topic, but of no plain one. While the catalogue did not answer, it took any other name for a plain topic, so that those went on working. Pulsar's clients are told the same, but their attach is refused later, and they ask again. A producer of Kafka's chooses a record's partition once. So it queued every key for partition 0, and stored them there once etcd was back and the topic had been made with four partitions. A topic that was created just before the lane lost etcd met the same.

**Fix.** The lane asks the topic's owner, over the way by which it relays other requests, and calls the topic plain only if the owner has it after a barrier. Otherwise, or after 2 s, the answer is `LEADER_NOT_AVAILABLE`, and producers keep their records without a partition.

**Cost.** While etcd is away, each request for metadata costs a relayed request for each plain topic in it. A plain topic that no client has used yet is not described, but no client could attach to it then either. Simulated brokers relay nothing, so the simulator's clients of Kafka now find a plain topic's leader only while the catalogue answers.

**A stall that we first blamed on this fix.** While etcd was paused, a producer that also named topics in doubt got no receipt in 20 s for 25 and for 100 of its 300 sound topics. But the build before the fix gave 0, 78 and 0, and a request for 300 topics takes only 50 ms. With the fix, the stall went once the producer left out a partitioned topic that nobody had used yet. A batch for such a partition waits for the catalogue, and Kafka's answers must come in order.

**Tests.** `without_the_catalogue_only_its_owner_says_that_a_plain_topic_exists`, and the case `kafka/keys-wait-for-a-topic-without-etcd`.

# Kafka's clients stay at a dead gateway

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Producers are given all three gateways, and the machine of one dies in silence. Five of Java's twelve were still not served after 152 s, and three of librdkafka's six waited for 98 s. Without gateways, a broker's death costs them 14 to 61 s.

**Cause.** `Brokers::describe` and `way_to` in `kafka/src/brokers.rs` name every lane at the gateway that was asked. These clients forget their bootstrap list once they have metadata, so every address that they know is dead.

**Proposed fix.** Metadata must always have an address that outlives any one machine. List the other gateways too, as brokers that lead nothing.

**Test.** The case `gateway/kafka-stays-at-a-dead-gateway`, which is expected to fail. It judges the metadata, and does not wait for the stall.

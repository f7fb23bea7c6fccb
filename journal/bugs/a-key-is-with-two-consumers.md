# A key that both protocols write is with two consumers

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** With no fault, Pulsar's producer and Kafka's write the same 40 keys to one topic, as during a migration. Over 30 of those keys then have unacked messages at two of four Key_Shared consumers.

**Cause.** `kafka/src/batches/incoming.rs` gives every batch the same ordering key, even a batch with a single key. Pulsar's messages are routed by their own keys.

**Proposed fix.** Route a record by its own key. A batch with several keys must then be divided for such a subscription.

**Test.** The case `kafka/key-is-with-two-consumers`, which is expected to fail.

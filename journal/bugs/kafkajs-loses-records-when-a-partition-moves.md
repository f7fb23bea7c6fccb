# KafkaJS loses records when a partition moves

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** KafkaJS 2.2.4 sends 20 keyed records with each call, through a rolling restart. Every call succeeds, and 5 to 36 of a producer's records are not in the topic. Idempotent producers lose them too. With no move, none is lost.

**Cause.** The client's `sendMessages.js` retries only to brokers that have not answered this call. A partition that has moved to one that has answered is dropped in silence. Kafka should be open to that too, which was not tried, but our balancer moves leaders without any fault.

**Proposed fix.** A lane that gets a batch for a partition that has moved could pass it to the new owner, as it does for devices. That would end the loss for the balancer's moves, but not for a dead broker.

**Test.** The case `kafka/kafkajs-loses-in-a-restart`, which is expected to fail.

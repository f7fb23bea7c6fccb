# An acked order came again on a live connection

**Symptom.** A screen acked an order at QoS 1, and the topic's owner was killed just then. The order came again on the same connection, which MQTT 5 forbids. The case `devices/screen-watches-truck-after-truck` took that repeat for the next order, and failed now and then.

**Found by** CI, and traced by a model tester.

**Cause.** The edge forgot a delivery at its `PUBACK`. The ack was lost with the owner, or with a run that had ended, so the next run offered the message again.

**Fix.** The edge remembers each ack until the topic says that it is saved, and answers a repeated offer by itself. The topic says so with the commit that is due anyway, and is asked after a second if that news is lost. We chose against remembering the last acks for good, which would swallow what an operator's rewind brings, and against holding the stream's confirmation back, which would have had every ack repeated. After an accepted loss an offset may name another message, so a run begins by telling its history's skips, and the edge then forgets. A guest also saves how often seeks have moved its subscriptions, and a run tells that in the same way. Our first version did not, and a replay lacked what had been under way. Our second inferred a rewind from a run's first offer, which a tester defeated with a batch that was half acked.

**Cost.** One more note for each turn in which a run has acks at QoS 1. A link waits while 4,096 entries are unsaved, and the topic hurries a commit at every 1,024. Four letters and a record are new at level 2, so a cluster that is not finalized still repeats such a message.

**Test.** `an_ack_that_is_lost_with_its_run_brings_no_message_again`, and the others in `mqtt/tests/devices/acks.rs`.

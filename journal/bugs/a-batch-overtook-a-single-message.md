# At QoS 2, a batch overtook a single message

**Symptom.** Paho gave its application a batching producer's messages out of order.

**Found by** an independent test of devices.

**Cause.** A batch's messages were sent at QoS 1, since their acks were saved only together. Paho hands those on at once, and one at QoS 2 only at its release.

**Fix.** They come at the filter's level. Each is acked by itself, and [released once the cursor shows that](a-release-overtook-its-ack.md). That costs a subscriber at QoS 2 what any other message does.

**Test.** `a_batch_s_messages_come_once_at_level_2`, and the case `devices/owner-dies-within-batches`.

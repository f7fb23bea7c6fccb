# A device took a new message for a repeat after its topic's deletion

**Found by** an independent test of clients. `mosquitto_sub` lost its link before a release, the topic was deleted, and the first message at QoS 2 after its return was never shown.

**Cause.** The packet IDs in use went with the topic, but the session stayed present, so the device still held its own.

**Fix.** A connection that puts a filter of QoS 2 back first releases all 512 IDs of that topic.

**Cost.** A client that takes an unexpected release for an error, as rumqttc does, reconnects. So the releases were at first [not repeated](lost-ids-were-released-only-once.md).

**Test.** `a_packet_id_that_a_deletion_has_made_the_topic_forget_is_released_once`.

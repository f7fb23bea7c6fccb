# Leads about devices

**Verdict: each lead of the independent tests of MQTT and HTTP is mended, holds, or is listed here with why it stays. It stands.**

| Lead | Result |
|---|---|
| A retained will is dropped if the retained messages are full. | Mended: `a_retained_will_comes_although_the_retained_messages_are_full` |
| An unanswered call cancels both wills. | Mended: `devices/unanswered-call-leaves-its-will` |
| A share's member at QoS 0 drops its queue. | Mended: `devices/share-with-a-member-at-level-0` |
| An HTTP repeat misses its first attempt after a growth. | [Mended](bugs/an-http-repeat-missed-its-first-attempt.md) |
| HTTP answers 200 for a non-persistent topic. | It stays, since the caller names that kind in its path. The manual says so. |
| Any call that is held up can replace a later one. | [Mended, unless its close is lost too](bugs/a-proxy-hid-a-calls-age.md) |
| Silent subscribers stop their namespace's publishes. | Mended: `devices/broadcast-beside-publishes` |
| A link that always breaks within a batch never gets past it. | Mended: `devices/breaks-within-a-batch` |
| A restore of etcd from before `mqtt_levels` ends every session. | It does not: `devices/etcd-is-restored-from-before-the-levels` |
| A broker that stops does not wait for goodbyes. | Only read. It serves until it exits, so that is a goodbye of its last milliseconds, which no device can tell from one that was lost. |
| An operator deletes an absent device's subscription. | It stays. That drops the queue, and the filters return with the device. |
| Over `maxConsumers`, a device is granted its filter and then sent away. | The code is now 0x97. A clean start, or a higher cap, lets it stay. |
| A Message Expiry Interval of 0 reaches no subscriber. | It stays: the interval has passed, and the drop is counted. |
| An alias makes a packet too large; a refused message is released. | [Mended](bugs/an-alias-made-a-packet-too-large.md) |
| A download that outlasts a keep-alive holds `PINGRESP` back, so a client may start it again for ever. | `known_issue_a_device_gets_past_a_download_that_outlasts_its_keep_alive` is expected to fail. MQTT allows no packet inside another. The manual says so; a Maximum Packet Size or a skip lets the device pass. |
| Retained messages that are still owed at an `UNSUBSCRIBE` come at the next `SUBSCRIBE`. | [Mended](bugs/retained-messages-outlived-their-filter.md) |
| A share does not queue a message that was published at QoS 0. | That is right, and the manual was wrong: such a message may already have had its one delivery. `a_share_queues_nothing_that_was_published_at_level_0` |
| After a topic is made again, a share's acked messages can come again. | It stays. It needs every member that has returned to leave the share, which ends it, before another returns. That one begins a new subscription, which is owed all of the topic. To keep the old acks, every topic would have to remember every share that has ever ended, since it cannot know that members are away. A share has QoS 1 at most. `a_share_in_a_new_topic_keeps_its_acks_for_as_long_as_a_member_that_has_returned_stays` |
| A publish at QoS 2 was stored twice in a hand-over. | It is [Paho's](bugs/paho-publishes-a-released-message.md), whose first try to reconnect always fails in a hand-over. A client that keeps the standard has each step count once: `backup/device-through-a-hand-over` |
| After a reconnection, Paho's messages at QoS 1 were stored out of order. | It is the client's. It writes a new message at once, even before its `CONNACK`, and its resends only after that. A relay saw that order on the wire, and the topic had the same: `devices/paho-overtakes-its-resends`. No server can know that a resend is still to come. |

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

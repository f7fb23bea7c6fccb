# A device lost its filters with its topic, and was not told

**Symptom.** An operator deletes a topic while a truck that has subscribed there is away. The truck is told that its session is present, so it does not subscribe again, and gets nothing. One that is connected is sent away with the reason.

**Found by** reading the code, after an independent test of devices had reported a false "session present".

**Cause.** A home does not know at which topics its session has filters, and a topic also forgets idle guests that have none.

**Rejected.** To say that the session is absent makes the device forget its packet IDs, which its other topics may hold, so they would drop new messages. To end the session deletes its queues in those.

**Fix.** A kept session's home has a copy of its filters (`mqtt/src/home/filters.rs`). A connection that finds a topic without them puts them back before its `CONNACK`, if it may consume there.
If the topic cannot be made again or has no room, the device is let in, and its connection keeps trying, ever more rarely.
An independent test found that the first fix lacked both, and locked a device out at `maxSubscriptionsPerTopic`. Another found that an `UNSUBSCRIBE` meanwhile did not reach the home (`devices/unsubscribes-from-a-deleted-topic`).
No topic can be made without etcd, so its owner then says so, and the device is let in (`devices/deleted-topic-without-etcd`).
At first the edge judged that, and an independent test of clients showed a device without its filters in a topic that had been made again (`devices/remade-topic-without-etcd`).

A further test showed that a device which was let in without its topic missed what came before its next try. Its filters [now apply from that topic's start](a-device-missed-a-remade-topics-first-orders.md) (`devices/topic-is-remade-after-its-return`), by a new note between lanes.

An `UNSUBSCRIBE` also reaches the home if the token may not consume, so that the connection knows no such filter (`security/unsubscribes-without-the-right`).

An independent test of upgrades deleted the topic before an earlier build's session had connected again. Its home now asks the topics for the copy (`a_session_of_an_earlier_build_s_keeps_its_filters_although_it_has_not_connected_since`).

**Cost.** A kept session's `SUBACK` and `UNSUBACK` wait for its home too. The state ledger has one more record.

**Test.** The cases `devices/returns-to-a-deleted-topic`, `devices/filters-wait-for-room` and `devices/topic-is-deleted-under-it`.

# A device was sent the release of a message that it had never been sent

**Symptom.** One order expired while a device on rumqttc was away. At each return it was sent a `PUBREL` for that, and hung up.

**Found by** an independent test of clients.

**Cause.** The packet ID is saved before the edge finds that the message has expired, and every saved ID was released.

**Fix.** An ID that no run can have sent is simply forgotten. One that may have been sent must still be released, or the device would drop the next message under it. MQTT has a client answer that in any case.

**Test.** `no_number_is_released_that_was_never_sent`.

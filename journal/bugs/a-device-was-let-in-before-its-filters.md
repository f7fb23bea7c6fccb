# A device was let in before its filters were back

**Found by** a second reading of the case `devices/topic-is-deleted-under-it`, which had been made to wait for the subscription. Its strict form passed 36 of 36 runs, so the causes come from the code, and tests now force them.

**Cause.** A topic that a deletion held still told a returning device that it had its filters, and went a moment later. And a subscription that an operator had deleted came back only with the deliveries, which begin after the `CONNACK`.

**Fix.** A held topic does not answer a device that returns to filters, and the edge asks again. Meanwhile a consumer asks the catalogue, which ends a hold that has outlasted its deletion (`mqtt/src/owner/scouts.rs`).
A topic names no filter whose subscription is missing, so the edge puts that back first, as after the topic's deletion.

An independent test then showed that a connected device missed 60 to 100 ms of messages after its subscription's deletion. That is now made again as its consumer is evicted.

**Cost.** Such a device waits for the deletion. One that the topic had answered before the deletion began counts as connected, and is sent away with the reason.

**A lead that did not hold.** A filter that is dropped under a session expiry of 0 does not return: such a session ends with its connection.

**Tests.** `mqtt/tests/devices/deletions.rs`, and the case, which checks at once again.

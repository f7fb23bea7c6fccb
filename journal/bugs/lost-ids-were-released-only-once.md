# A lost packet ID still hid an order, if one release did not reach the device

**Found by** an independent test of the fixes. After a restore, a device took a new order at QoS 2 for a repeat if its first connection broke before it had read the releases, or if its filter got QoS 2 after the point. The first held after [a deletion](a-deletion-reused-a-packet-id.md) too.

**Cause.** The releases were sent once, nothing waited for their answers, and only the filters at the point called for them.

**Fix.** The guest keeps the doubt until the device has answered, and is offered nothing before that (`mqtt/src/owner/outlet/lost_ids.rs`). The releases go when it has a filter at QoS 2.
A restore puts every guest in doubt, and also the later guests of a session that is older than the restore. Only that last rule goes by the clocks.

**Cost.** A round trip before the first message, a record for each guest, and a new parcel between lanes. rumqttc, which used to reconnect once, now stays out while it asks for QoS 2.

**Tests.** `mqtt/tests/devices/lost_ids.rs`, and the cases `devices/link-breaks-after-a-deletion` and `backup/device-subscribed-after-the-point`.

## What is left

At level 1, a session seems younger than the restore if the original's clock was ahead by more than its age. Level 2 [needs no clock](../packet-ids.md).

## What no broker can mend

The standard has a client answer every release. rumqttc 0.25 forgets its IDs with each connection, and hangs up at a release that it does not expect. So with any broker it loops after a break between `PUBREC` and `PUBCOMP`.
A broker cannot tell that from a link that breaks. It must ask again, risk an ID that is held, or send at QoS 1. The second can lose a message and the third can double one, so it asks again. The queue is kept: after a deletion, rumqttc hung up 15 times in 3 s, and got its order once it subscribed at QoS 1.

`known_issue_a_client_that_forgets_its_ids_gets_past_a_break_before_its_completion` plays such a client, and is expected to fail.

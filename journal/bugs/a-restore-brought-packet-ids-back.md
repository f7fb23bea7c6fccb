# After a restore, packet IDs hid new messages at QoS 2

**Found by** an independent test of restores, in both directions. `mosquitto_pub` had a new message confirmed that was never stored, and a device took a new order for a repeat.

**Cause.** A device goes on after the restore point. It releases IDs that the restored topic still holds, and holds some that the topic has never heard of.

**Fix.** A guest saves the last restore that it has joined since (`mqtt/src/owner/restores_at_level_1.rs`). At its first return the topic forgets the device's IDs, and releases all of its own, as [after a deletion](a-deletion-reused-a-packet-id.md). A hand-over changes neither.

**Cost.** One more record. A message that was under way at the restore point can come twice.

**Test.** `at_the_first_level_packet_ids_from_before_a_restore_hide_no_message_in_either_direction`.

## What no broker can mend

At the point, the topic holds a message under ID 1. In one history the device never gets the `PUBREC`. In another it completes that message, and sends a second with the same content under ID 1, whose answer it never gets.
The restored site has the same state in both, and is sent the same bytes. To drop them loses the second message, and to store them doubles the first. Level 1 stores them.

Level 2 [saves a digest of each held message](../packet-ids.md), which narrows this to equal contents. `a_message_that_is_under_way_at_a_restore_point_or_a_power_cut_counts_once` shows that.

# After a restore, packet IDs hid new messages at QoS 2

**Found by** an independent test of restores, in both directions. `mosquitto_pub` had a new message confirmed that was never stored, and a device took a new order for a repeat.

**Cause.** A device goes on after the restore point. It releases IDs that the restored topic still holds, and holds some that the topic has never heard of.

**Fix.** A guest saves the last restore that it has joined since (`mqtt/src/owner/returns.rs`). At its first return the topic forgets the device's IDs, and releases all of its own, as [after a deletion](a-deletion-reused-a-packet-id.md). A hand-over changes neither.

**Cost.** One more record. A message that was under way at the restore point can come twice.

**Test.** `packet_ids_from_before_a_restore_hide_no_message_in_either_direction`.

## What no broker can mend

At the point, the topic holds a message under ID 1. In one history the device never gets the `PUBREC`. In another it completes that message, and sends a second with the same content under ID 1, whose answer it never gets.
The restored site has the same state in both, and is sent the same bytes. To drop them loses the second message, and to store them doubles the first. It stores them.

A saved digest of each held message would narrow this to equal contents. That has not been built: it adds to every publish at QoS 2.

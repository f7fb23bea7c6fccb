# The upgrade of a restored site doubled messages at QoS 2

**Found by** an independent test of the fixes. An earlier build had restored the site, and the messages that were under way at its upgrade came twice. It came with [the fix of a loss](a-restore-brought-packet-ids-back.md).

**Cause.** An earlier build's guest names no restore, so its IDs were forgotten as if the restore had just happened.

**Fix.** No ID of a delivery that is under way is released: a device that holds it has had that message. An earlier build's guest also keeps the IDs of what its last connection has published, if that began after the restore.
Epochs follow the clock, and a restore's number tells its time. This build's guests always name a restore, so no clock decides for them.

**What is left.** An ID that such a connection had inherited may be from before the restore. It is forgotten, since keeping it could lose a message.

**Test.** `the_upgrade_of_a_restored_site_doubles_no_message_that_is_under_way`.

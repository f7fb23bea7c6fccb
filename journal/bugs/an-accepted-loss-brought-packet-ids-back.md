# After an accepted loss, old packet IDs hid new messages at QoS 2

**Found by** an independent test of the fixes. Messages that were confirmed after the loss were lost too, in both directions.

**Cause.** As [after a restore](a-restore-brought-packet-ids-back.md), the device had gone on in the history that was given up. But only a restore raised the doubt.

**Fix.** A takeover that gives history up says so (`Log::follows_loss`). Its topics then forget the IDs that their guests hold, and release all of their own.

**Cost.** A message that was under way where the history now ends can be stored twice.

**Test.** The case `devices/ids-after-an-accepted-loss`.

## What was left

Only that takeover knew, so the doubt was lost if its owner died before its first commit. `cluster skip-absent` raised none, and neither did disks that were all put back from a backup.
[Digests and histories](../packet-ids.md) have closed all three at level 2, and the fix above now serves only guests of level 1.
The tests are `the_doubt_after_an_accepted_loss_outlives_an_owner_that_has_committed_nothing`, and the cases `devices/ids-after-nodes-are-skipped` and `devices/ids-after-all-disks-are-put-back`.

An independent test then lost a message under an ID that level 1 had held, and which so [had no digest](an-id-of-level-1-had-no-digest.md).

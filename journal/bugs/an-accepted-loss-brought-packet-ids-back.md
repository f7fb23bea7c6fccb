# After an accepted loss, old packet IDs hid new messages at QoS 2

**Found by** an independent test of the fixes. Messages that were confirmed after the loss were lost too, in both directions.

**Cause.** As [after a restore](a-restore-brought-packet-ids-back.md), the device had gone on in the history that was given up. But only a restore raised the doubt.

**Fix.** A takeover that gives history up says so (`Log::follows_loss`). Its topics then forget the IDs that their guests hold, and release all of their own.

**Cost.** A message that was under way where the history now ends can be stored twice.

**Test.** The case `devices/ids-after-an-accepted-loss`.

## What is left

Only that takeover knows. If its owner dies before its first commit, the doubt is lost. The shard's record cannot tell a successor: a rebuild and a hand-over, which lose nothing, leave the same marks there.
Nor is a guest doubted that the loss took, if its session's home has lost its filters too. The shortened history that `cluster skip-absent` can serve raises no doubt either, and no fix for that has been tried.
`known_issue_the_doubt_after_an_accepted_loss_outlives_an_owner_that_has_committed_nothing` and the case `devices/ids-after-nodes-are-skipped` are expected to fail.

If every disk is put back from a backup at rest, nothing shows that at all. The cluster starts on the same bytes as after an ordinary stop, where it must keep the IDs that it holds, or it would double messages.
A digest of each held message would tell a new one with another content, and releases after each cold start would protect the other direction. Neither was built: the first adds to every publish at QoS 2, and the second would [keep rumqttc out](lost-ids-were-released-only-once.md#what-no-broker-can-mend) after each power cut.
The case `devices/ids-after-all-disks-are-put-back` is expected to fail.

# A hand-over reported success before the bucket had its marker

**Found by** reading. If all brokers died in that second, the restore took the last point for an ordinary one, and aborted open transactions.

**Cause.** One record in etcd said both that the hand-over could no longer be cancelled and that it was done. The marker must come between those.

**Fix.** The keeper writes `Site::Marking`. A broker that sees it writes the marker, and then `Site::HandedOver`. If no broker is left before that, the command fails, and says to start one.

**Test.** The case `backup/brokers-die-before-the-hand-overs-marker`.

# The checker demanded a promotion from an emptied far disk

**Found by** seed 13793500007515, at `88444210`. The fault was the checker's.

**How it showed.** A rehearsed promotion refused, because neither the bucket nor the far rack had an entry of the newest far point. That point is from 13.14 s, and the far rack's only disk was emptied at 13.20 s.

**Cause.** A promotion does without both racks at home, so with that disk all three copies were gone. The product refused and named the entry, which is right. The seeds with a far rack leave out every single fault that spoils a disk for this reason, but had kept two plots that do the same.

**Fix.** The plots stay, and may still strike the far rack. A promotion may refuse for want of an entry only if a disk there had synced that very entry, has gone bad, and had not recovered when the point's beat began. Our first excuse took any bad far disk for any entry, which a reviewer found too wide. Any other error still fails the seed, and so does a wrong entry in a promotion that goes ahead. [The promises](../../docs/concepts/promises.md) now state the term, for which the manual already had the remedy.

A point that is written while such a disk is still bad is excused too, so the exported age can be too low for that time. A broker stops counting a far disk once it hears that the node is silent or has a new one, but nothing tells it of damage or of an old copy.

**Rejected.** Sparing the far disks would have needed no excuse, but then nothing would show that far points are true again after such a disk has been refilled.

**Test.** `a_promotion_from_a_spoiled_far_disk_is_whole_or_refused`.

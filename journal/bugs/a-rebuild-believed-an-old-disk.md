# A rebuild believed an old copy of a disk

**Found by** reading.

**What happened.** Two nodes confirmed a message. One was lost with etcd, and the other came back on an old disk. The rebuild had no doubt.

**The cause.** The marks by which an old disk is recognised were only in etcd.

**The fix.** They are copied with the catalogue, within ten seconds, which costs a busy node one more sync in that time. A rebuild counts a disk that is behind its mark as gone, and writes the marks back. A copy that was current until ten seconds before etcd was lost still passes.

**The test** is `metadata/old-disk-in-a-rebuild`.

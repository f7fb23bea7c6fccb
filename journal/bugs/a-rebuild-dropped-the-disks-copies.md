# A rebuild gave up the disks' copies of all that was archived

**Found by** an independent test of the bucket.

**What happened.** With the object store down, a rebuilt shard served nothing, although three disks had every byte. With one pack missing, 1 of 21 messages was read.

**The cause.** The nodes might have begun to delete an archived generation, so the rebuild took the seats from every one.

**The fix.** It asks the nodes, and keeps the seats if together they have every entry. The next owner lets them off as usual, once it has read the bucket's copy back.

**The test** is `backup/rebuild-keeps-the-disks-copies`.

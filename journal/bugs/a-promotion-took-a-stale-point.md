# A promotion restored the point from before it had read the archive

**Symptom.** Over a slow link, the original confirmed for 41 s after `restore --promote` began. The new site had 83 of 484 messages, although a later point had 478.

**Found by** an independent test of the operator's tools, at `c85e633d`. It came with the reading of every pack.

**Cause.** The command chose its point, read the archive, and only then promoted.

**Fix.** `Restore::catch_up` promotes after that reading, chooses the point again, and reads only the generations that are new. To promote first would stop a sound original for a broken archive. To repeat the reading until nothing is new might never end.
If one of the new generations is damaged, the error names the point that was found whole.

The finder's script now restores 477 of 483, which is all that any point has. It still asks that the original stop as the command begins, which would leave no time to find a broken archive.

**Test.** `a_promotion_takes_the_point_that_came_while_it_read_the_archive`.

# A copy swept the archive while the original was stopped

**Found by** an independent test of the bucket. The original then read 2 of 22 messages.

**Cause.** The copy's roll call was later than the original's, as after any restart.

**Fix.** After a cold start, nothing is swept and no point is written until the bucket's newest point has been held against the lineage. A generation that this store never opened stops all deleting, of points too. What is left cannot be closed: a copy of a cluster that has written no point since is the same bytes meeting the same bucket as the original after a move. It deletes only what its own retention lets go, a day later.

**Test.** The case `backup/copy-of-a-stopped-cluster-deletes-nothing`.

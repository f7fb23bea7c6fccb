# A copy swept the archive while the original was stopped

**Found by** an independent test of the bucket. The original then read 2 of 22 messages.

**Cause.** The copy's roll call was later than the original's, as after any restart.

**Fix.** After a cold start, nothing is swept and no point is written until the bucket's newest point has been held against the lineage. A generation that this store never opened stops all deleting, of points too.

A copy of a cluster that had written no point since still passed, and once it had deleted a topic, the original read none of it. But the point also has the storage nodes' addresses. If every disk that runs has another, all deleting stops too.
**Cost:** so it does after a whole cluster has moved, until an operator removes the folder that the brokers' log names.

A copy at the same addresses, or of `standalone`, has the very bytes of the original. But its directories were born later, and no tool that copies files can set that time. Each storage node now notes it in etcd (`metadata/src/place.rs`), the point has it, and a change counts as a new address does.
An independent test then ran a copy of an earlier build's cluster, whose points have no such times. There a directory that is younger than the point counts.

What is left cannot be closed: an image of a whole file system keeps even that. The machine's identity would tell, but pods move between machines with their volumes, and each such restart would stop all deleting. Such an image deletes only what it lets go itself, a day later.
On the same machine it gets the same answers as the original would at its own start, so it does all that the original may do, and the original must be able to delete. This is a term of the promises, which the case `backup/image-passes-for-the-original` asserts.

**Tests.** The cases `backup/copy-of-a-stopped-cluster-deletes-nothing`, `backup/copy-at-other-addresses-deletes-nothing` and `backup/copy-at-the-same-addresses-deletes-nothing`.

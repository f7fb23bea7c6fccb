# A copy swept the archive while the original was stopped

**Found by** an independent test of the bucket. The original then read 2 of 22 messages.

**Cause.** The copy's roll call was later than the original's, as after any restart.

**Fix.** After a cold start, nothing is swept and no point is written until the bucket's newest point has been held against the lineage. A generation that this store never opened stops all deleting, of points too.

A copy of a cluster that had written no point since still passed, and once it had deleted a topic, the original read none of it. But the point also has the storage nodes' addresses. If every disk that runs has another, all deleting stops too.
**Cost:** so it does after a whole cluster has moved, until an operator removes the folder that the brokers' log names.

What is left cannot be closed: a copy at the same addresses, in a network of its own, is the same bytes meeting the same bucket as the original after a restart. So is a copy of `standalone`. It deletes only what it lets go itself, a day later.

**Tests.** The cases `backup/copy-of-a-stopped-cluster-deletes-nothing` and `backup/copy-at-other-addresses-deletes-nothing`.

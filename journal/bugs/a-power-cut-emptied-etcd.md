# A power cut emptied every etcd member

**Found by** an independent test of power cuts, on a file system that keeps only what POSIX promises. The members founded a new cluster, and 0 of 100 messages were read.

**Cause.** etcd syncs its first log and its database, but not the folders that name them. The supervisor did not sync the name of its own directory either.

**Fix.** The supervisor syncs them at every start, before it creates the cluster or begins a roll call.

**Test.** The case `power/etcds-names-are-synced`.

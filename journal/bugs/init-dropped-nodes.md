# `cluster init` dropped nodes from a larger cluster

**Found by** an independent check of the operator's commands. `cluster init` without flags, on the folder of a cluster with five storage nodes,
succeeded. Two storage nodes vanished from the manifest, so `cluster up` no longer started them, and the brokers took their ports.

**Cause.** A second `init` was held only to the same etcd members and quorums.

**Fix.** It is refused, before any file is written, if it leaves out a node whose folder exists.

**Cost.** To shrink a local cluster, an operator must now move the node's folder away first.

**Test.** `running_it_again_drops_no_node`.

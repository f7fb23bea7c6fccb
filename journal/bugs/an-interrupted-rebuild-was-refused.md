# An interrupted rebuild could not be repeated once a member had restarted

**Found by** an independent test of the operator's tools.

**What happened.** The command said that etcd held a cluster which had been used.

**The cause.** The member made a blank cluster over the half-written records, and the shards' records made that look used. A broker would have served it.

**The fix.** A key stands from a rebuild's first write to its last. While it does, no cluster counts as used, and brokers wait.

**The test** is `a_rebuild_that_is_interrupted_at_any_request_lets_no_node_in_and_can_be_repeated`.

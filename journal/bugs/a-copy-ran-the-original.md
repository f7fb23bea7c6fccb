# `cluster up` on a copy ran the original

**Symptom.** After `cp -a demo trial`, commands with `--dir trial` upgraded the original's data and deleted its topic.

**Found by** an independent test of the operator's tools, at `c85e633d`. `451d1bec` has it too.

**Cause.** The manifest has absolute paths, and only two commands compared them with its folder.

**Fix.** `Manifest::read` does, so every command refuses such a copy, even one that has only the settings. Only `cluster init` reads it all the same: an independent test of this fix showed that it would otherwise drop nodes.

**Tests.** `upgrade/what-is-refused` and `it_drops_no_node_of_a_cluster_that_has_moved`.

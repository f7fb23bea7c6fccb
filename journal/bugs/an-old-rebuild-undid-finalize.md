# A rebuild with the command of 0.1.0 undid `cluster finalize`

**Found by** a model tester.

**How it showed.** etcd of a finalized cluster was rebuilt from a machine that still had the old command. That reported success, and left the cluster at level 1, where nodes of 0.1.0 could join.

**Cause.** The only bar against earlier builds is in etcd, which is blank then, and the old command drops the records that it does not know.

**Fix.** A survey names the highest level that its command knows. A storage node whose copy of the catalogue has a higher floor refuses it, and every node must answer.

**Cost.** A node that awaits a rebuild reads its copy once more.

**Test.** `upgrade/old-command-cannot-rebuild`.

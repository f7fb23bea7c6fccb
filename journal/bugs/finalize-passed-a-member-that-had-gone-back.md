# `cluster finalize` passed a member that had gone back

**Found by** a model tester.

**How it showed.** A member was restarted with 0.1.0, and the cluster was finalized within the next ten seconds. That member served on, and could not start again.

**Cause.** The newer process's listing lasts as long as its lease, and 0.1.0 writes none that would replace it.

**Fix.** Before it believes the members' listings, the command removes them, and waits for the members to write them again. Ending the lease at SIGTERM would not have covered a kill.

**Cost.** `finalize` takes up to 6 s longer, and `--check` up to 3 s.

**Test.** `upgrade/member-goes-back-before-finalize`.

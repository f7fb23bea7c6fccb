# With one member of etcd dead, an upgrade left the cluster stopped

**Found by** an independent test of upgrades.

**How it showed.** The other two members converted the records, stopped, and asked for `--recover` again, round after round.

**Cause.** They stepped to etcd's next release without asking whether the third was there. The step is a cold start, which waits for every member.

**Fix.** They serve with the present release until every member answers, and then go on.

**Test.** `upgrade/member-is-down`.

# The status said "safe" of what it had not seen

**Found by** three model testers.

**How it showed.** `cluster status --wait` is the manual's permission to take the next node down. It succeeded in each of these states.

| State | What the survey did not know |
|---|---|
| A slow disk had missed a third of the copies. | Only a shard's owner knows of holes in an open generation. |
| Closed generations had an empty seat, for which no node had room. | No node is behind with a seat that nobody has been given. |
| A node's disk hung. | It never read a storage node's readiness. |
| A broker or a member of 0.1.0 had been stopped for its upgrade. | Only newer builds enter the roster. |

`cluster status --dir` also succeeded while every shard was stopped, since it asked only for readiness.

**Cause.** The verdict was the absence of a few known symptoms.

**Fix.** Safe is said only when every expected node has just reported that it serves and lacks nothing. Brokers report their shards with holes, which count until a storage node would be behind with them. Storage nodes report their readiness, and their generations with an empty seat, which the alert `CopiesMissing` reads too. A node of any role that has yet to answer makes the verdict "unknown". Until the upgrade is finalized, every newer process enters the brokers that it sees. While no member is on the roster, the survey takes them from etcd's own list, and asks each one's etcd for its health. Both forms of the command print the findings, and fail if shards have stopped.

**Cost.** A rolling restart waits 6 s longer after holes. `cluster status --dir` starts a broker's survey, and can take 2 s longer while a node is silent. A broker of 0.1.0 that is removed during an upgrade must be retired.

**Tests.** Three at the end of `web-console/src/verdict.rs`, `a_broker_that_does_not_enter_itself_is_entered_by_whoever_sees_it`, and the cases `operator/status-names-stopped-shards` and `upgrade/wait-misses-no-old-node`.

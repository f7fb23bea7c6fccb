# An accepted loss undid the shards' half of a change

**Symptom.** etcd was restored, and the shards' later history given up. A feed that had been made since the backup was listed, but took no message in until a consumer attached. A partition that had been added lacked the topic's subscription, which then got 10 of 20 new messages.

**Found by** an independent test of the operator's tools, at `c85e633d`. `451d1bec` has both too.

**Cause.** The catalogue comes back whole, and the shards do not. Nothing repeated the step that such a change takes at the owners.

**Fix, for feeds.** When a shard's numbering has skipped since its state was last written, its owner makes the partition of every listed feed before it serves. The same follows a rebuild or a restore, where the partitions are there already.
To do it at every takeover would bring back those of a feed that is being deleted. That can still happen if such a deletion spans the skip; the stray partition then has no subscription, and holds nothing back.

**Fix, for growths.** A growth makes a partition at its owner before it lists it. So a listed partition that is new to a shard whose numbering has ever skipped is marked, and admits no client (`topics/src/operations/heirs.rs`).
At the first attach its broker asks the catalogue whether a growth has added it. If so, it copies the subscriptions by the growth's own rule, and tells the first partition again. Then it takes the mark off.
If `maxSubscriptionsPerTopic` has since been lowered below their number, the partition admits no client until it is raised (`metadata/lost-growth-is-mended-under-a-lowered-cap`, which is expected to fail). Exempting a marked partition from the cap was tried and undone: an independent test showed that every new partition then ignored the cap after a rebuild. The exemption must travel with the inheritance's own request.
To have `accept-loss` repeat the growth was rejected: producers could come first, and the command may be interrupted.

**Cost.** After an accepted loss or a restore, the first client of each new partition but a topic's first waits for etcd and for one more commit. If a growth has added it, it also waits for the older partitions' owners.
An added partition that an operator has emptied there gets the topic's subscriptions again. The format `state-ledger` has the new record `AwaitsInheritance`, and `node-api` the verb `Inherit`.

**Tests.** `metadata/feed-outlives-an-accepted-loss`, `metadata/growth-outlives-an-accepted-loss` and `metadata/lost-growth-is-mended-after-a-takeover`.

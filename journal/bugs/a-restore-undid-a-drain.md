# A restore of etcd undid drains that had ended

**Found by** an independent test of [the fix for drained nodes](a-drained-node-took-messages-again.md).

**How it showed.** Three nodes were drained, and etcd was put back from an older backup. They were in service again, and nothing said so. When they were wiped during an outage of the others, 50 of 100 confirmed messages were lost.

**Cause.** A drain is only a state in its node's record. The storage nodes copy those records, but gave only the catalogue back to a restored store.

**Fix.** To begin or cancel a drain counts as a change of the catalogue. A node that reinstates its copy now also sets each node's state to what that copy has, unless the store has another disk or calls it lost. A node that has since been forgotten is set to draining, as a second independent test showed to be needed. That happens before the roll call ends, and so before any seat is given.

**Cost.** After such a restore, a forgotten node that returns needs `storage drain --cancel`. Like any change of the catalogue, the command is refused during a roll call.

**A forgotten node.** To forget a node is no change of the catalogue, so one that was never drained was active again unless something else had changed. The obvious cure was to write it as a drain is written. But that write is refused during a roll call, and a roll call that waits for dead nodes is just when `storage forget` is needed. A forgetting is never undone, so it needs no place in the catalogue's history: every node that meets the store, or returns after a skip, sets each disk that its copy calls forgotten to draining. That also covers an earlier build's command. The command waits until the record is saved, and says so if too few nodes run for that.

**Limit.** A drain that only skipped nodes knew of is lost with the rest of their history, as [the promises](../../docs/concepts/promises.md#beyond-the-assumptions) say. So is one that a build before release 0.1.0 began, unless the catalogue has changed since.

**Tests.** `a_restored_store_gets_its_later_drains_back_but_for_a_new_disk` and those that follow it.

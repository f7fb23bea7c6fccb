# A restore of etcd undid drains that had ended

**Found by** an independent test of [the fix for drained nodes](a-drained-node-took-messages-again.md).

**How it showed.** Three nodes were drained, and etcd was put back from an older backup. They were in service again, and nothing said so. When they were wiped during an outage of the others, 50 of 100 confirmed messages were lost.

**Cause.** A drain is only a state in its node's record. The storage nodes copy those records, but gave only the catalogue back to a restored store.

**Fix.** To begin or cancel a drain counts as a change of the catalogue. A node that reinstates its copy now also sets each node's state to what that copy has, unless the store has another disk or calls it lost. A node that has since been forgotten is set to draining, as a second independent test showed to be needed. That happens before the roll call ends, and so before any seat is given.

**Cost.** After such a restore, a forgotten node that returns needs `storage drain --cancel`. Like any change of the catalogue, the command is refused during a roll call.

**Limit.** A drain by an earlier build's command, or one that only skipped nodes knew of, can still be undone. To forget a node is no change of the catalogue, so one that was never drained is active again unless something else has changed.

**Tests.** `a_restored_store_gets_its_later_drains_back_but_for_a_new_disk` and the next.

# Leads on restores and rebuilds

**Verdict.** None of these showed a new loss. **This stands.**

| Lead | Result |
|---|---|
| The simulator once showed a receipt that rested on one rack, just after a rebuild | Its seed was not kept. 4,500 seeds that lose etcd beside lost racks, new labels, drains and bad disks did not show it. A recovery already copies to a second rack if a rebuild has put two seats in one, and [pledges](bugs/a-lost-rack-stopped-a-cold-start.md) now keep a broker with an old view of the racks from crowding a generation. Neither is known to be its cause. |
| A restore point could carry a stuck shard's older cut | [It would lose results in silence](bugs/a-stuck-shard-stopped-the-backup.md#what-is-left), even without transactions: another shard's acks rest on the entries that it lacks. Not built. |
| The next generation could be registered before a roll | That is the protocol with [two open generations](bugs/a-roll-waits-for-etcd.md). Not built. |

# Leads on restores and rebuilds

**Verdict.** None of these showed a new loss. **This stands.**

| Lead | Result |
|---|---|
| The simulator once showed a receipt that rested on one rack, just after a rebuild | Its seed was not kept, so no test shows it. 4,500 seeds that lose etcd beside lost racks, new labels, drains and bad disks did not show it. A recovery already copies to a second rack if a rebuild has put two seats in one, and [pledges](bugs/a-lost-rack-stopped-a-cold-start.md) now keep a broker with an old view of the racks from crowding a generation. Neither is known to be its cause. [One way to it](bugs/a-rebuild-forgot-a-rack.md) has since been found and mended. |
| A restore point could carry a stuck shard's older cut | [It would lose results in silence](bugs/a-stuck-shard-stopped-the-backup.md#what-is-left), even without transactions: another shard's acks rest on the entries that it lacks. Not built. |
| The next generation could be registered before a roll | That is the protocol with [two open generations](bugs/a-roll-waits-for-etcd.md). Not built. |
| Seed 89321100004052 at `770fdc6e`: a second rebuild brought back a generation's old contents | The checker was wrong. An unconfirmed note of that trim was on one disk, which was lost between the two rebuilds, and the ledger came back with its true end. The checker allowed for that, but not if the first rebuild had also given up an unused generation. It now does, and the seed passes. |
| Four seeds at `770fdc6e` that fail "without one rack" | In all four the shard is open and serves. In 89321100076846 and 89321100093669 a producer resends an expired message for ever. In 89321100012630 and 89321100033742 a consumer with one permit is still receiving when time runs out; why it is so late was not traced. |

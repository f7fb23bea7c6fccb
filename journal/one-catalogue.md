# One history for the catalogue

**Verdict.** During a roll call nobody reads or changes the catalogue. Before a storage node signs, it replaces etcd's catalogue with its own copy if that is newer. A rebuild takes the newest copy, and nothing is ever merged. **This stands.**

**The problem.** A restored etcd took writes at once. The nodes wrote some kinds of record back, and a rebuild merged the two histories key by key. Independent tests showed eight ways in which that lost messages or gave a right back.

## Why it is enough

A confirmed change is on Qa disks, and a roll call ends only when all nodes but Qa − 1 have signed. So a signer has it, and has made sure that etcd's catalogue is no older. Copies are ordered by the roll call under which they were made, and then by their last change.
Nodes copy nothing during a roll call, and one that has a copy from a later roll call has etcd begin a later one still. This is the first phase of Paxos, with the roll call as its ballot. A copy that turns up afterwards has nothing more that was confirmed, and is overwritten.

The key `catalogue-origin` says which catalogue etcd holds, and which node is replacing it. While one is, the roll call cannot end. If that node dies, any other whose copy is as new as the last whole catalogue takes over.

## The options

| Option | Verdict |
|---|---|
| Write more kinds of record back, and merge with more care | Rejected. Two rounds of that each left new ways to lose. |
| Each node posts its version, and the newest writes once enough have | Rejected. It needs a second quorum, with its own rules for empty disks, forgotten nodes and `skip-absent`. |
| Always replace the catalogue after a cold start | Rejected. After a plain power cut etcd may be ahead of every copy, and brokers may have acted on that. |
| Brokers do not start during a roll call | Rejected. They raise its alert, and serve the console. They hang up on clients instead. |

## What it costs

- After a cold start the admin API, new topics and schemas wait for the roll call, as takeovers always did. After an election they wait until the term is vouched for.
- Each request to the catalogue reads up to three more small keys in the same transaction. Nothing changes on the path of a message.
- A node reads its copy's file before it signs.
- After a restore that lost any change, all limits are suspended until they are confirmed.

## What is left

- Changes that only skipped nodes knew [come back with them](bugs/skipped-nodes-changes-were-overwritten.md), unless they clash with later use.
- If the writer dies for good, and etcd had been newer than every other copy, the roll call waits, and only a rebuild ends that.
- A broker that was cut off from etcd since before the backup, and returns during the roll call, may tell the backup's number of partitions until the copy is back. This is from reading.

`crates/core/metadata-core/tests/one_catalogue.rs` runs these rules a transaction at a time, through restores and nodes' deaths. The main simulator [interrupts requests too](interrupted-requests.md), but makes each reinstatement in one step.
It found one fault before this landed: a second restore between two of a node's writes left a mixture that was marked as whole. The node now renews its claim before its last write.

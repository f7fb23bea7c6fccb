# A node never caught up, because no holder was left to plan a repair

**Open.**

**Symptom.** Every holder of a closed generation is forgotten, and its entries are given up. A node that then starts does not call itself caught up
until that generation is deleted. It serves as usual, and nothing more is lost.

**Found by** reading [the fix for a late rewrite](caught-up-before-a-late-rewrite.md). It has not been seen with real processes.

**Cause.** Only a running holder plans. So nobody calls off a repair onto the node's earlier disk, and nobody fills the forgotten seats, for which
[every active node waits](caught-up-beside-empty-seats.md) after its start. A holder that starts on an empty directory under its old name plans again.

**Not tried.** Any node could plan for a generation whose holders are all forgotten. To stop waiting for the repair alone would not help, since the wait for the seats remains.

**Test.** `known_issue_a_node_catches_up_although_every_holder_of_a_generation_is_forgotten` in `crates/core/storage-engine/tests/reconciler.rs` shows the wait for the repair.

# A node never caught up, because no holder was left to plan a repair

**Mended.**

**Symptom.** Every holder of a closed generation is forgotten, and its entries are given up. A node that then starts does not call itself caught up
until that generation is deleted. It serves as usual, and nothing more is lost.

**Found by** reading [the fix for a late rewrite](caught-up-before-a-late-rewrite.md). It has not been seen with real processes.

**Cause.** Only a running holder plans. So nobody calls off a repair onto the node's earlier disk, and nobody fills the forgotten seats, for which
[every active node waits](caught-up-beside-empty-seats.md) after its start. A holder that starts on an empty directory under its old name plans again.

**Fix.** When every holder is forgotten, a repair's target plans, and nobody waits for the generation's seats, since there is nothing to copy. To let the lowest
active node plan was not built: a node hears only of the generations that name it.

**Tests.** `a_target_plans_for_a_generation_whose_holders_are_all_forgotten` and `nobody_waits_for_a_generation_whose_holders_are_all_forgotten`.

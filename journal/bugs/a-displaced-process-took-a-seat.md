# A displaced process took a seat after its successor had caught up

**Open.**

**Symptom.** A storage node starts on a new disk while its old process still runs, and calls itself caught up. The old process then takes a seat
for the earlier disk, and ends. The generation lacks a copy until repair has moved that seat, but the node goes on saying that it has caught up.

**Found by** reading [the fix for a late rewrite](caught-up-before-a-late-rewrite.md), and shown with three scripted reconcilers. It has not been seen with real processes.

**Cause.** Catching up looks only at the generations that named the node at its census. A planner whose watch on the nodes is late can name the earlier
disk after that. The old process ends once its own watch on the nodes shows the successor, but it hears of its repairs through another watch.
So both watches on the nodes must be late, and the old process's until it has fetched the generation.

**Not tried.** The transaction that names a new target could require that the target's node record still has that disk. No such plan could then follow the census.

**Test.** `known_issue_a_displaced_process_takes_no_seat_after_its_successor_has_caught_up` in `crates/core/storage-engine/tests/reconciler.rs`.
It lets every rewrite succeed, so a fix in the transaction needs a test in `metadata` in its place.

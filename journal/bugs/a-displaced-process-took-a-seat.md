# A displaced process took a seat after its successor had caught up

**Mended.**

**Symptom.** A storage node starts on a new disk while its old process still runs, and calls itself caught up. The old process then takes a seat
for the earlier disk, and ends. The generation lacks a copy until repair has moved that seat, but the node goes on saying that it has caught up.

**Found by** reading [the fix for a late rewrite](caught-up-before-a-late-rewrite.md), and shown with three scripted reconcilers. It has not been seen with real processes.

**Cause.** Catching up looks only at the generations that named the node at its census. A planner whose watch on the nodes is late can name the earlier
disk after that. The old process ends once its own watch on the nodes shows the successor, but it hears of its repairs through another watch.
So both watches on the nodes must be late, and the old process's until it has fetched the generation.

**Fix.** The transaction that names a new target requires that the target's node record still has that disk. So no such plan can follow the census.

**Test.** `no_plan_names_a_disk_that_its_node_no_longer_has`. It replaces a test of three scripted reconcilers, which let every rewrite succeed.

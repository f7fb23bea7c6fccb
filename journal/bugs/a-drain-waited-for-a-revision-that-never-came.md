# A drain waited for a revision that never came

**Found by** a run of `a_roll_call_waits_for_nodes_that_were_draining_in_the_backup` on a busy machine, which hung.

**How it showed.** `storage drain` had moved every seat, and waited without end for other nodes to copy the catalogue. It ended as soon as anything changed the catalogue.

**Cause.** It waited for the active nodes to reach the revision that any two nodes had saved. A new copy names the store's present revision, and an older one that of the catalogue's last change. So two new copies, of which one is on a draining node, set a mark that the others never reach in an idle cluster. That is the reading of the code which fits what was seen.

**Fix.** The command touches the catalogue, and waits for that write.

**Cost.** One write for each drain.

**Test.** Only that scenario, which meets the race by chance.

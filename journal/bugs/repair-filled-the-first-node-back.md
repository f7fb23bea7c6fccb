# Repair filled the first node of a rack to return

**Found by** an independent test of racks.

**How it showed.** Of a rack's two nodes, one returned 10 s before the other. It ended full, while the other had most of its disk free.

**Cause.** An empty seat was always exempt from the tenth that repair leaves to publishes.

**Fix.** It is exempt only if no other node of the rack has spare room or is awaited (`could_go_to_a_neighbour`). **Cost:** beyond that tenth, the third copy waits for the absent node as long as repair waits for a rack.

**Test.** `the_first_of_a_rack_to_return_gives_only_its_spare_room`.

`known_issue_repair_leaves_the_last_tenth_of_a_racks_only_node_to_publishes` is expected to fail.

# Repair filled the first node of a rack to return

**Found by** an independent test of racks.

**How it showed.** Of a rack's two nodes, one returned 10 s before the other. It ended full, while the other had most of its disk free.

**Cause.** An empty seat was always exempt from the tenth that repair leaves to publishes.

**Fix.** An empty seat takes only spare room, like another node's. A first fix kept the exemption for a rack's only node, and that node could still end full.

**Cost.** While no node that could take an empty seat has more than a tenth of its disk free, the generation stays at two copies. `StorageFilling` has fired by then.

**Limit.** The room is checked before each store of about 8 MiB, so the last store can go that far into the tenth, though never into the reserve. That fills only a tiny disk, such as the 16 MiB of `storage/repair-fills-a-third-disk`.

**Tests.** `the_first_of_a_rack_to_return_gives_only_its_spare_room` and `repair_leaves_the_last_tenth_of_a_racks_only_node_to_publishes`.

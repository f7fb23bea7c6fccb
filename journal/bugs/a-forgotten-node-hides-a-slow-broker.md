# A forgotten storage node hides a broker's slow link

**Found by** a model tester, on real processes.

**How it showed.** A broker starts behind a link that adds 150 ms. It gets a quarter of the shards, and the publish p99 stays at 155 ms. In a cluster that has never forgotten a node, it stands aside within ten seconds.

**Cause.** `Nodes::shortest_trip` in `ledger/src/owner/nodes/mod.rs` picks the nearest among all nodes. One that the lane has never reached has the distance zero, so the whole trip to any other rack is taken off as mere distance.

**Fix.** Only nodes whose distance has been measured can be the nearest.

**Cost.** A broker that starts while all storage of its own region is down counts the trip to the next region as its own delay.

**Tests.** `a_node_that_was_never_reached_does_not_pass_a_slow_link_off_as_distance` and the case `regions/forgotten-node-hides-a-slow-broker`.

# A forgotten storage node hides a broker's slow link

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A broker starts behind a link that adds 150 ms. It gets a quarter of the shards, and the publish p99 stays at 155 ms. In a cluster that has never forgotten a node, it stands aside within ten seconds.

**Cause.** `Nodes::shortest_trip` in `ledger/src/owner/nodes/mod.rs` picks the nearest among all nodes. One that the lane has never reached has the distance zero, so the whole trip to any other rack is taken off as mere distance.

**Proposed fix.** Leave out nodes that have never had a trip.

**Test.** The case `regions/forgotten-node-hides-a-slow-broker`, which is expected to fail.

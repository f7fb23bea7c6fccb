# A node that had died long ago stopped shards for good

**Symptom.** Of three storage nodes, one died. Ninety seconds later another restarted together with the brokers, and 7 of 8 topics waited for `storage forget`.

**Cause.** An owner rolled only to better seats, and two nodes with an empty seat scored the same as two with a dead one. But a recovery is
sure that an empty seat holds nothing, and must wait for a silent one once another seat has restarted.

**Fix.** An owner also rolls once a seat has been out of reach for as long as a link takes to count as dead, which is 4 s by default.

**Cost.** One more roll of each shard when a node is down for that long and no spare exists. The wait remains if the second restart comes
within those seconds, or while etcd is down, for the reason that holds after a power cut.

**Test.** `no_takeover_waits_for_a_node_that_died_long_ago` in `crates/core/ledger/tests/owner/recovery.rs`.

# The console was green beside dead nodes

**How it showed.** It said "All data is safe" with a member of etcd dead, and "1 of 2 running" with two of three brokers dead. A disk was green at 84%, and refused publishes at 86%.

**Cause.** It knew only the nodes whose leases were alive, and no members at all. It counted a storage node's reserve as free.

**Fix.** [A roster](../roster.md) outlasts the leases, and storage nodes report the room that is left before they are full.

**Test.** `a_dead_node_of_each_role_stays_named_until_it_returns_or_is_retired` and `it_warns_of_a_filling_disk_before_publishes_are_refused`.

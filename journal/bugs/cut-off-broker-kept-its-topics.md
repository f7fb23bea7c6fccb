# A broker that was cut off from storage kept its topics

**Symptom.** A broker that reached etcd but no storage node was still named for unused shards, so a third of new topics could not be published to. With
one node of three dead and one link broken, or with all of a shard's listening successors cut off too, its topics stalled for as long as the
partition lasted, although another broker could have served them.

**Cause.** Only the seats report an owner. An unused shard has none, one seat alone is not believed, and a report may reach nobody.

**Fix.** A broker marks itself as leaving once, for six seconds on end, it has been linked to too few storage nodes while another broker answered
at `/ready` (`broker/src/aside.rs`). It takes that back when either ceases to be so. A first attempt asked etcd whether enough storage nodes
were running instead. But then a partition between all brokers and storage makes all of them stand aside at once.

**Cost.** Such topics still stall for about a quarter of a minute. Brokers must reach each other's HTTP ports, as they must for the admin API.

**Test.** `a_broker_stands_aside_only_while_another_has_long_been_better_off` in `aside.rs`, and the cases `hangs/new-topics-on-a-cut-broker`,
`hangs/dead-node-and-broken-link` and `hangs/nobody-watches`.

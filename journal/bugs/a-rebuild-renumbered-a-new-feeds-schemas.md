# A rebuild renumbered the schemas of a feed that was being declared

**Found by** the simulator, once it could lose etcd at any moment of a run with schemas. A feed delivered a message under the version of another schema. Release 0.1.0 has the fault.

**Cause.** To declare a feed, the catalogue gives each of its sources' schemas a number in the feed, and their owners store those numbers. The admin API waited for the storage nodes' copies only before its final answer. If etcd was lost in between, the owners had numbers that the rebuilt catalogue then gave to other schemas.

**Fix.** The three steps of a declaration wait for the copies before any owner hears of them.

**Test.** The case `feeds/declaration-waits-for-the-copies`. The simulator's runs with schemas model the same wait.

## In a cluster that is being founded

A later seed declared a feed before any storage node had become a member. A real broker waits for the first nodes to register, so that takes a few milliseconds there. A cluster without nodes counts everything as saved, so the declaration went on, a consumer made the feed's partition, and etcd was lost before the first copy. The feed then delivered messages under versions that the rebuilt catalogue lacked. A declaration now also waits until the cluster has an ack quorum of nodes. The test is `before_any_storage_node_is_a_member_nothing_is_saved_by_a_quorum`.

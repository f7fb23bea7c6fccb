# A dead node could not be forgotten, because its replacement answered for it

**Symptom.** A node's replacement had a new name and the same address. `storage forget` said that the old node was running, whatever its
flags, and the shards that waited for it stayed stopped.

**Cause.** The command believed whoever answered on the node's HTTP port.

**Fix.** A node counts as down if its lease has ended and a node with a live lease has registered the same host and HTTP port. It costs two more reads of etcd.

**Test.** `a_dead_node_can_be_forgotten_although_its_replacement_has_its_address` in `tests/scenarios/maintenance.rs`.

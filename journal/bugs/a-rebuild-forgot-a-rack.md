# A rebuild forgot a rack

**Found by** reading, in search of a seed that had once shown a receipt on one rack after a rebuild, and was not kept. 4,500 seeds had not shown it again. Whether that seed took this path is unknown.

**How it showed.** A cluster had two racks, and a third joined just before etcd was lost. Its node answered the rebuild, but started late. The second rack was then paused, and the first confirmed a message alone, in 3 of 3 runs.

**Cause.** A rebuild took each node's rack from the newest copy of the catalogue, which lags by a moment. A node that only the others' notes knew got a record without a rack. Brokers therefore counted two racks, and with fewer than three they let one rack confirm. A label that was newer than the copy had the same effect.

**Fix.** The rebuild asks every node for the rack in its settings, with a new question. The overview could not gain a field, since its layout is frozen.

**Cost.** Storage nodes of release 0.1.0 do not know the question, so all must run the command's build. That was required already. They can go back afterwards.

**Tests.** `a_node_is_in_its_own_rack_although_the_copy_is_older_than_its_join_or_its_label`, and the case `racks/joined-just-before-etcd-is-lost`.

# Another cluster's directory replaced both good members

**Symptom.** After a cold start, one member had its directory from an earlier cluster at the same addresses. All three members then served
that cluster's records, and nothing had been set aside.

**Cause.** etcd derives its IDs from the members' addresses, so the two clusters looked alike. The earlier one had the longer log, and won the election.

**Fix.** A member that has served notes the cluster's ID among etcd's files, and reports it. It does not start while it is in the minority, or
while a member of another cluster runs, and the others count its disk as unusable. A directory with no note counts as unusable too, once a
majority of the members have one, so it is set aside and rejoins.

**Cost.** A new file in a member's directory, and a new field in its report. When a cluster is first started with this change, a member that comes
after the majority rejoins from them.

**Tests.** `another_clusters_directory_waits_and_replaces_nothing` and `a_directory_that_names_no_cluster_gives_way_to_a_majority_that_do` in
`crates/drivers/metadata/tests/etcd/members.rs`.

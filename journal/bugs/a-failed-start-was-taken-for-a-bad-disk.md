# A healthy etcd member set its data aside

**Symptom.** With `ETCD_NAME` in its environment, a member moved its sound data aside, removed itself from the cluster, and could not rejoin. A second attempt deleted what the first had set aside.

**Cause.** The supervisor judged by etcd's exit status alone, and passed on every variable.

**Fix.** [An experiment decides](../etcd-starts.md), the release is checked against the data, and `ETCD_` variables are dropped.

**Test.** `an_etcd_that_refuses_a_flag_is_not_taken_for_a_bad_disk` and its neighbours, and the case `metadata/settings-in-the-environment`.

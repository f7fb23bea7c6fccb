# One namespace could fill etcd

**Symptom.** A token that could only consume made 4,000 topics with a schema of 250 KB each, and etcd died. Topics had no limit either.

**Found by** an independent audit. Reading then showed that a namespace's administrator could also make topics through the route on
which brokers call each other.

**Cause.** There was no quota.

**Fix.** Namespaces have [quotas](../quotas.md), and that route is closed to their administrators.

**Test.** `brokers_that_race_pass_a_quota_by_little_in_few_transactions_and_deleting_refunds_it`,
`a_quota_reaches_a_stock_client_as_a_final_error`, `a_namespaces_administrator_can_neither_change_its_quota_nor_go_round_it`.

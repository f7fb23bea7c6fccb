# A subscription that an operator prepared lacked the table

**Found by** independent tests of the clients and of the operator's tools.

**Symptom.** After `subscriptions create --earliest`, a consumer with `readCompacted` got 1 of 101 keys.

**Cause.** The subscription had no view yet, so "the earliest" became the log's start.

**Fix.** The operator's place among the tables is saved beside the cursor (`operations/prepared.rs`). The first consumer that reads compacted starts there, unless a plain one has acked something.
A view from the start would not do: retention would then take the log from a plain consumer.

**Tests.** `views::a_subscription_that_an_operator_prepares_has_the_table_and_holds_the_log`, and the two after it.

## What is left

An earlier build saved no such place. Once a time to live has moved the cursor, nothing tells that from a consumer's acks.
`known_issue_a_subscription_that_an_earlier_build_has_prepared_keeps_expired_rows` is expected to fail.

# A subscription that an operator prepared lacked the table

**Found by** independent tests of the clients and of the operator's tools.

**Symptom.** After `subscriptions create --earliest`, a consumer with `readCompacted` got 1 of 101 keys.

**Cause.** The subscription had no view yet, so "the earliest" became the log's start.

**Fix.** The operator's place among the tables is saved beside the cursor (`operations/prepared.rs`). The first consumer that reads compacted starts there, unless a plain one has acked something.
A view from the start would not do: retention would then take the log from a plain consumer.

**Tests.** `views::a_subscription_that_an_operator_prepares_has_the_table_and_holds_the_log`, and the two after it.

## An earlier build's subscription

An earlier build saved no such place. Once a time to live has moved the cursor, nothing tells that from a consumer's acks. To give the view the whole table would bring back what a plain consumer may have acked.
So when a topic that was compacted before level 2 is first loaded, each such subscription gets a `ViewDoubt`, and its first view is refused until a seek or a plain consumer's ack.
The test is `a_subscription_that_an_earlier_build_may_have_prepared_gets_no_view_until_it_is_moved`.

That first rule missed two cases: the topic was compacted only after the upgrade, or the limit moved the cursor only then. So every subscription that has neither a view nor a start now gets the doubt when its shard is first loaded, and the shard records once that this has been done (`StartsVouched`). The doubt refuses a view only if, by then, the topic keeps its keys and a limit has moved the cursor. A cluster that began at level 2 doubts nothing.
The test is `a_subscription_of_an_earlier_build_is_doubted_although_its_topic_is_compacted_only_later`.

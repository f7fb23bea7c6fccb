# A deletion was several steps, and anything could come between them

**How it showed.** A producer that attached just after a deletion without force had checked for clients lost an acknowledged message. A topic that was
made anew before its predecessor's deletion had answered was destroyed by that deletion's second pass. A producer that was admitted before a deletion
created the topic after it, unlisted. After a broker died in a deletion the repeat found no topic and succeeded, and the messages came back. A repeat
of a namespace's deletion answered 404 while the namespace existed. Deleting a subscription that had a consumer on one partition answered 412, and
deleted it from the others.

**Cause.** The check, the owners' deletions and the catalogue's were separate steps, each by name, and nothing recorded that a deletion was under way.

**Fix.** The catalogue records the deletion under a random number, and admits no attach meanwhile. Each owner checks its partition and *holds* it in
one step, in the state ledger, and disregards the admissions that are under way. Once all hold, the deletion is decided. The owners then delete only
what that number holds, and the catalogue forgets the topic and the deletion together (`admin-api/src/deletion.rs`). A subscription of a partitioned
topic is deleted under the same hold. If the author falls silent for 4 s, the brokers call off a deletion that is not decided, and finish one that is
(`admin-api/src/unfinished.rs`).

**Cost.** A deletion takes three writes to etcd and two commits at each owner, where it took one of each, and opens the shards of partitions that were
never used. Attaches wait meanwhile, and for some 6 s if the broker dies. After a deletion that was called off, a topic's next attach may need etcd.
The wait grows with the partitions: with TLS, on an overloaded machine, deleting a subscription from 10,000 took three minutes.
Each broker reads the list of deletions once a second. The format `metadata` has the new key `deletion/`, and `state-ledger` the new record `Held`.

**Test.** `no_attach_gets_past_a_hold_even_if_it_was_admitted_before`,
`a_hold_outlives_its_owner_and_ends_with_the_first_attach_that_is_admitted`, `a_late_subscription_does_not_bring_a_deleted_topic_back`,
`a_deletion_keeps_the_name_until_it_ends_and_never_takes_a_successor`, `a_deletion_that_was_abandoned_before_its_decision_is_called_off`,
`a_deletion_that_was_abandoned_after_its_decision_is_finished`, `a_subscription_that_is_in_use_on_one_partition_stays_on_all`,
`two_deletions_of_a_namespace_both_end_with_it_and_its_limits_go_too`.

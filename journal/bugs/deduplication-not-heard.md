# Pulsar's deduplication dropped messages after it had been turned off

**How it showed.** A namespace's deduplication was turned off with 204 while the topic's owner reached storage and clients, but not etcd. Python's producer then
sent five new messages under lower sequence IDs. All were acknowledged, and none was stored.

**Cause.** It was that of [the lifted limit](limit-not-heard.md), whose fix had left this policy out although it drops messages too. The request did not even wait for
healthy brokers, so a send just after its answer could be dropped without any fault.

**Fix.** The policy counts as a limit. To turn it off is a change of the limits, and the request waits as for any other. An owner drops a send by its number only while it
holds the lease on the limits. Without that it can neither drop the send nor store it, so it has the producer attach again and resend. Other sends do not need the lease.

**Cost.** A producer that repeats an ID reconnects again and again while its owner has the word of neither etcd nor two seats. When etcd was cut off, paused or stopped for 10 to 14 s, such a producer waited for at most 1.9 s. The request is answered with an error while two
seats of a shard are down. A cluster that has this policy asks etcd once a second for each lane, as one with limits does. No format changes.

**A seat that was behind its broker.** The seats gave no word if a limit had changed, or a topic had grown, and only the owner had heard of it. Such a producer then waited until etcd was back, and Go's client lost its whole connection
several times a second. [The promise check](../promise-check.md#the-checks-after-f18268e) saw that last for 15 s. A seat answered only for the very change that it had last heard of, although all that a broker needs to know is that it has heard of no later one.

It now answers for a later change too, and holds its next news back for that word as for any other. The broker adds its roll call to the question, and a seat that heard its last change under another one answers only as before, since a restored etcd
uses revisions again. So the first change after a cold start of etcd may still need the seats to have heard of it. Older nodes ignore that addition. The tests are `a_seat_that_has_missed_a_growth_answers_for_etcd` and `a_seat_does_not_answer_for_a_higher_revision_that_a_restore_may_have_undone`.
In the case `metadata/repeats-ahead-of-the-seats`, the longest wait fell from 26 s to under 0.1 s.

If the seats have heard of a change and the owner has not, they still refuse, and must: the change may be the one that turned the policy off. The first test below shows what the producer then meets.

**A restore.** A restore of etcd brought the policy back as the backup had it, and it then dropped new messages with lower IDs. Nothing says which policy has changed since a backup,
so it is now suspended everywhere, as the other limits are, until it is turned on again or `retention confirm` is run. To turn it on therefore writes the namespace's retention too, whose revision says
whether that was after the restore. A suspended rule treats a repeat as one without a lease does. To store the repeat instead would double messages in every namespace that still wants the policy.

That has costs. After a restore, a producer that repeats an ID waits for the operator; new messages and a client's own resends do not. A request that turns the policy on waits for brokers and storage nodes as one that turns it off does.
The record `live/unconfirmed` of the format `metadata`, which no release has had, gains a field.

**Tests.** `the_rule_by_number_neither_drops_nor_stores_while_it_may_have_been_turned_off`, `to_turn_deduplication_off_is_a_change_of_the_limits`,
`a_producer_that_is_sent_away_at_a_repeat_again_and_again_has_each_number_stored_once`, and the cases `metadata/deduplication-not-heard` and `metadata/repeats-without-etcd`. For the restore, the case `metadata/repeats-after-a-restore`, `a_restore_does_not_let_deduplication_drop_messages_again`,
`a_restored_rule_by_number_neither_drops_nor_stores_until_it_is_confirmed` and `restored_deduplication_is_confirmed_only_by_turning_it_on_or_by_confirming_all`.

# Pulsar's deduplication dropped messages after it had been turned off

**How it showed.** A namespace's deduplication was turned off with 204 while the topic's owner reached storage and clients, but not etcd. Python's producer then
sent five new messages under lower sequence IDs. All were acknowledged, and none was stored.

**Cause.** It was that of [the lifted limit](limit-not-heard.md), whose fix had left this policy out although it drops messages too. The request did not even wait for
healthy brokers, so a send just after its answer could be dropped without any fault.

**Fix.** The policy counts as a limit. To turn it off is a change of the limits, and the request waits as for any other. An owner drops a send by its number only while it
holds the lease on the limits. Without that it can neither drop the send nor store it, so it has the producer attach again and resend. Other sends do not need the lease.

**Cost.** A producer that repeats an ID reconnects again and again while its owner has the word of neither etcd nor two seats. When etcd was cut off, paused or stopped for 10 to 14 s, such a producer waited for at most 1.9 s. The request is answered with an error while two
seats of a shard are down. A cluster that has this policy asks etcd once a second for each lane, as one with limits does. No format changes.

**What stays as it was.** To turn the policy on waits for nobody, since a broker that has not heard stores a repeat and loses nothing.

**Open.** A restore of etcd brings the policy back as the backup has it (`known_issue_a_restore_does_not_turn_deduplication_back_on`). The restore is now noticed, but nothing says which policy
had changed. A limit can be suspended at no risk, whereas this one would then store the repeats of every namespace that still wants it, or stall their producers until an operator confirms it. Both were rejected by reasoning.

**Tests.** `the_rule_by_number_neither_drops_nor_stores_while_it_may_have_been_turned_off`, `to_turn_deduplication_off_is_a_change_of_the_limits`, and the case `metadata/deduplication-not-heard`.

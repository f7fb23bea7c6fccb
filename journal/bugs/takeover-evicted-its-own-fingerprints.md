# A crowded lane stored resends twice, and forgot Pulsar's last sequence ID

**Symptom.** One of two brokers with 129,000 producers was killed, and up to 53 messages were stored twice. Separately, under Pulsar's
deduplication, a billing service came back after 320 s beside 130,000 other names, was told -1, and stored 210 invoices for 110.

**Found by** an independent check, at full size and with ordinary applications. The simulator could not find it: once any broker had counted
one lost fingerprint, its checker excused every duplicate.

**Cause.** Names were a cache. Over its share a namespace forgot the names without a producer, and over half of it those absent for five minutes.
A takeover loads every name without a producer, so it evicted exactly those that were about to resend.

**Fix.** Nothing is forgotten to make room ([the design](../producer-names.md)). The checker excuses a duplicate only by the time since its original.

**Test.** `a_takeover_keeps_all_that_it_inherits_although_that_is_more_than_its_share`, `when_memory_is_short_newcomers_wait_and_nothing_is_forgotten`,
`one_lane_takes_all_of_a_large_networks_clients_and_remembers_its_producers_through_a_takeover`.

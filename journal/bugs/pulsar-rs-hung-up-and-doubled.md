# pulsar-rs lost its consumers to a rebalance, and its resends were not deduplicated

**Symptom.** In the first test with pulsar-rs 6.9.1, a consumer's stream ended. Its log showed the broker closing the shared
socket again and again, 250 ms apart, as the balancer moved shards.

**Cause.** We had read an older pulsar-rs, which ignored `CloseProducer` and never resent. So a broker hung up on it
whenever a producer had to move, and never deduplicated it. Version 6.9.1 obeys `CloseProducer` and resends. A hang-up that
meets a consumer in mid-subscribe ends that consumer, and a resend would have been stored twice (seen by reading, not in a run).

**Fix.** `pulsar/src/quirks/dialect.rs` knows the client by its version. From 6.9.1 it gets `CloseProducer`, and is deduplicated under
a name that the broker made up. Under a name of its own it is not: it counts from zero at every start, and nothing in its
request tells a restart from a reconnection.

**A wrong guess.** We took the hang-ups for the whole cause, but 5 of 18 runs still failed after the fix. The client ends a
consumer whenever one reconnection fails: when a dying broker resets it, or when a lookup named the broker just before it
died. No broker can prevent either, so the test now subscribes again, as an application must. It then passed 30 of 30 runs.

**Tests.** `pulsar_rs_survives_the_death_of_each_broker`, and
`pulsar_rs_is_recognised_despite_a_new_publish_time_only_under_a_generated_name`.

**Since then** the rule by numbers that this mended has been replaced by [fingerprints](../deduplication.md).

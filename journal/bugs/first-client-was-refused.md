# A broker that had just started refused its first client

**Symptom.** Go's first producer on a new topic failed with `ServiceNotReady`, although every broker had answered 200 at `/ready`. Go does not repeat a first attach.

**Cause.** A shard that has never had an owner is claimed by the first attach to it. A lane cannot claim during a roll call, or before it has links to storage, and it
refused the attach then. Other brokers send clients to a broker as soon as it has joined, so a broker that was added to a running cluster could do the same.

**Fix.** The lane keeps such an attach, as it does during a takeover, and claims the shard as soon as it can (`review_unclaimed` in `lane/src/shards/mod.rs`). It refuses once
another broker has the shard, once it loses etcd or is leaving, or after `wait_seconds`. Holding the lookup instead would leave a gap, since the lane that answers a lookup
does not know how far the lane that it names has come.

**Cost.** If a roll call is stuck, the refusal that says so comes after 20 s, and not at once.

**Test.** `the_first_attach_to_a_shard_waits_for_a_roll_call_and_then_has_the_shard_claimed` in `pulsar/tests/lane.rs`, and the one after it.

# A deposed owner delivered expired messages

**Symptom.** A message with a time to live of 1 s was delivered 2.4 s after it was stored, and long after the shard's new owner had let it expire.

**Found by** the simulator, in 2 of 300,000 seeds.

**Cause.** An owner dates an entry when its confirmation arrives. This one was cut off just after the seats had answered, and was replaced. When the
network healed it read those old answers, took the entries for new, and delivered them against permits that were just as old.

**Fix.** A durable subscription of a topic with a time to live sends nothing unless its broker is known to have owned the shard within that time. Every
confirmed publish shows that anyway. Otherwise the subscription waits for a barrier, which a deposed owner cannot pass (`waits_for_renewal` in
`topics/src/subscription/dispatcher/dispatch.rs`).

Our first fix measured that time by the lane's own clock, which stands still while the process is paused. So an owner that was paused, and not cut off,
still delivered late, in 1 of 40,000 seeds. It now uses the wall clock, as the time to live itself does.

Dating an entry by its arrival at the broker, as Kafka does, would have been one line. But a message that had waited out a storage outage could then
expire at the moment of its receipt, and a late delivery does less harm than an early expiry.

**Test.** `an_owner_whose_confirmation_took_longer_than_the_time_to_live_delivers_only_after_a_barrier`.

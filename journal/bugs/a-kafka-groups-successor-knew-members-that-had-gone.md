# A Kafka group's successor knew members that had gone

**Found by** model testers, with Java's consumer.

**How it showed.** A static member restarted while storage was away, and its coordinator's broker then died. The only living member got `FENCED_INSTANCE_ID`, and ended. And a member that had left came back whenever the coordinator moved before the rebalance was over, so its partitions were unread for 80 s.

**Cause.** Members were saved only when a rebalance ended, and a static member was told its new ID before that was durable.

**Fix.** The new record `Left` saves at once that an ID has ended, whether its member has left, has expired or has been replaced. A successor that finds one begins a rebalance. A leave is answered, and a static member is told a new ID, only once that is durable. The record names one member, since saving a whole group at each departure would cost the square of its size.

**What it costs.** Those two calls wait for one sync. A member that has crashed and not yet expired still gets a new session at each move, as in Kafka.

**Tests.** `a_static_member_is_told_no_id_for_which_a_successor_would_fence_it` and `a_member_that_has_left_stays_away_at_every_successor_and_the_others_rebalance`.

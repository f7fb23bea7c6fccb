# A drained node took messages again

**Found by** an independent test of the core, on the real program.

**How it showed.** Three nodes were replaced by three new ones, and `storage drain` said of each that it could be switched off. The new ones then paused for 13 s, and meanwhile the old ones were wiped. 50 of 100 confirmed messages were lost.

**Cause.** A draining node ranked as a sick one, which makes up a write set when no better is to be had. Nothing records the end of a drain, so a drained node was seated too.

**Fix.** Once a node is draining, no record comes to name it that did not before. Four ways led there.

| Way | Now |
|---|---|
| The seats of a new generation | `Env::health_for_seats` leaves it out. Its room does not count in `is_out_of_room` either. |
| A swap by an owner that has not heard of the drain | The store refuses it (`Swap::can_count_on`), and the shard is taken over afresh. |
| A recovery's substitute | It is not chosen, and its copy does not count if its drain has begun since. |
| A repair by a node that has not heard of the drain | The store refuses the plan. |

**Cost.** While a drain lasts, the cluster outlives only as many failures as it will afterwards. `storage drain --cancel` brings the node back. A roll that is under way in the instant when a drain begins can cost its shard a takeover.

**Tests.** In `ledger/tests/owner`: `a_draining_node_gets_no_seat_however_few_others_are_left`, `the_room_on_draining_nodes_lets_no_message_into_the_reserves_of_the_others`, `no_generation_opens_on_a_node_whose_drain_its_owner_has_not_heard_of` and `no_close_counts_a_copy_on_a_substitute_that_is_drained`. In `metadata`: `no_plan_names_a_node_whose_drain_may_have_ended`.

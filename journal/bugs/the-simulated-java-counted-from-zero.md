# The simulator's Java client counted its requests from zero

**How it showed.** In seed 77381600079286 at `c2a6fd2`, a reader of the latest skipped two acknowledged messages. It had chosen its subscription's name, and had taken no message yet. While it was away,
a subscribe arrived that it had sent on a connection which it had long given up.

**Cause.** The simulated client called itself Java 4.2.4, but its request IDs began at zero. The real one's begin at a random number below 2^62 (`PulsarClientImpl`), and that is how a broker tells
[a late subscribe](a-late-subscribe-took-a-readers-place.md) from an application that has restarted. So the broker took this one for a restart, and began at the end of the topic.
No simulation had reached the rules that depend on such IDs.

**Fix.** The simulated Java client's IDs begin at 10^18 (`sim/src/client/kind.rs`). The number is fixed, so that no seed's draws change. No check has changed. The seed's reader now begins at the first of the two messages.

**What remains.** Java 2.7.5 and 2.8.4 do count from zero, and 2.9 was not checked. Their readers have the same known issue as Python's, for the same reason, and the README now says so.
So have the simulator's unknown clients, and a seed in which one of them meets such a subscribe would still fail.

**Cost.** None to the product, which is unchanged.

**Tests.** `only_javas_request_ids_begin_high_and_all_end_in_their_handler` holds the model. `a_subscribe_that_a_later_one_has_overtaken_costs_no_reader_its_place` shows the scenario with the real client's IDs, and
`known_issue_a_late_subscribe_costs_an_old_javas_reader_with_a_chosen_name_nothing` with those of 2.8.4.

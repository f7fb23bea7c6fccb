# A broker that was cut off from etcd dropped messages by a lifted limit

**How it showed.** A time to live was lifted with 204 while the topic's owner reached storage and clients, but not etcd. Six of twenty later messages expired.

**Cause.** Brokers learn of limits through a watch, and a watch that is cut off looks like one with nothing to say.

**Fix.** Every write of a limit also rewrites one key. Each lane reads that key once a second, and may drop messages for three seconds after it asked, if its
watch has come as far. A request that changes a limit returns once every broker has said that it has heard, or those three seconds have passed. To wait for the
brokers alone would not do, since one whose registration has ended still serves until it is replaced.

Without that lease, a message that is past its time to live is neither dropped nor sent. To deliver it would be wrong if the limit holds, and to drop it would
be wrong if it does not, whereas waiting costs only time. At first its whole subscription waited, so one message that a consumer had not acked stopped all later
ones until they expired too. Now a subscription waits only if such a message is the next in its order. One that has been sent holds up nothing, and one that was
given back to a shared subscription holds up only its key.

That still stopped such subscriptions whenever etcd lost its quorum. So a broker that has lost its watch now asks the seats of its shards instead
(`broker/src/limits.rs`). Storage nodes follow that same key. A node says that the limits are current if it has heard of no later change, and tells etcd of the next change
only once that word has run out. A request that changes a limit waits until every open generation has fewer than two seats that have not told etcd so, and a broker needs
the word of two. A node that has restarted takes it that its last run gave its word at the very end.

What remains is a broker that is cut off while a limit is changed. Its seats then refuse, and its subscriptions wait at an expired message until it reaches etcd. To fence such
an owner before the request succeeds would turn every change of a limit into a takeover, and would fail where it is the only broker.

**Cost.** One small read of etcd each second for each lane, once a cluster has had any limit, or without etcd one request to each seat. A change of a limit takes 3.3 s while a
broker is dead or cut off, and always with `retention set` unless it only adds limits. It is refused in the moment after an election in etcd, and is answered with an error while
two seats of a shard are down or cut off from etcd. The old limit then goes on dropping messages there, although etcd shows the new one. All changes of limits share one key, so etcd takes them one at a time. The format `node-api` has the new request `/limits`.

**Test.** `a_broker_that_is_cut_off_from_etcd_drops_nothing_by_a_limit_that_is_lifted_meanwhile`, `a_subscription_goes_on_past_an_expired_message_while_etcd_is_away`,
`a_change_waits_only_for_a_word_that_may_have_been_given`, `a_change_just_after_a_restart_waits_for_the_last_runs_word` and `an_idle_lane_renews_its_limits_in_time_however_rare_its_heartbeats`.
The tests in `pulsar` whose names begin with `without_etcd` show what goes on without anybody's word.

**A lift that fails.** If an owner and two of its seats are cut off from etcd together, a lift is written to etcd and then answered with an error. Whoever read the limit back saw none, while
the old one went on dropping messages there. Those three cannot be stopped: they see exactly what they see in `a_subscription_goes_on_past_an_expired_message_while_etcd_is_away`, where they must go on.
So such a lift has not happened yet, and nobody is told otherwise. A read of a namespace's or a topic's limits now waits, as the lift does, until no two seats of a shard can vouch for older ones.

The cost is three more small reads of etcd, and an error instead of the policies of that one namespace or topic for as long as the lift itself would fail. The test is `a_lift_that_has_reached_only_etcd_is_not_read_back_while_the_old_limit_can_act`.

At first a read did not wait for the brokers' leases, so it could show a lift that was still under way, three seconds before a broker that was cut off stopped applying the old limit. It now waits for them as the lift does, unless the
broker that answers has known of the newest change for longer than a lease. So while a broker is dead or out of reach, a read takes up to 3.3 s just after a change, and `retention get` always does. The test is
`a_lift_is_not_read_back_while_a_broker_that_has_not_heard_of_it_may_hold_a_lease`.

**Seats that a roll had replaced.** This was found by reading. A broker took its seats from its watch, which can break just before it shows the broker's own roll. If two of the old seats had lost etcd too, they went on vouching for a limit
whose lift had waited only for the new ones. The broker now notes the seats of each swap before it sends that, and needs the word of both sets until the watch shows which holds. The test is `the_seats_of_a_roll_are_asked_although_the_watch_has_not_shown_it`.

A word that the old seats had given just before the roll still ran for its three seconds, which a test of the lane showed. The lane now knows whose word it has. Before it sends a swap it gives up that of the seats, and any answer of theirs that
is under way, and asks again. That costs one round trip without a lease, and only while the watch is broken. The test is `the_word_of_the_seats_ends_when_a_shard_may_get_others`.

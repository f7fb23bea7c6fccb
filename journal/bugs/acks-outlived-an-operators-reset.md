# Gathered acks outlived an operator's reset

**Found** by an independent test of feeds, with Java's default settings. It needs no feed and no fault.

**How it showed.** A consumer acked 500 messages, and an operator at once reset its subscription. 13 of 18 replays lacked from 1 to 69 of them.

**Cause.** The client keeps its gathered acks over the reconnection, drops those messages when they come again, and then sends the acks. They counted, since the messages had been sent since the seek. Only a consumer that had sought by itself was left in quiet first.

**Fix.** After another's seek, a consumer of Java's or Go's that returns is sent nothing for 150 ms, also by a later owner. Its old acks then name entries that have not been sent, and are ignored. One that asks for a receipt in that time is refused.

A group time of a second outlasted that. So the quiet now lasts until each consumer that had unacked messages at the seek has sent an ack, or for 1.2 s. A replay begins that much later if one had nothing to send.

**Why no broker can close it.** No command makes a client send what it has gathered, and it does not say how long it gathers. Until it acks it looks like one that has gathered nothing, which must be served some time. After that, its old ack is the same as one of the replay.
A later owner waits only the 150 ms, since it cannot tell a recent seek from an old one, and would slow every failover.
To take each such consumer's first acks for a nack was weighed too, and not built. It would repeat messages, out of order, for every consumer that had gathered nothing, and a client drops all before its last cumulative ack anyway.

**The command refuses.** Kafka does not reset a group that has members, and `ledgerline subscriptions seek` now does the same unless it is forced. The owner checks in the same step as it moves the cursor.
Pulsar's tools have no such flag, so a plain `resetcursor` is still carried out, and promise 4 says what can happen then.

**Tests.** `our_command_resets_a_subscription_that_has_consumers_only_by_force`, `an_operators_reset_voids_the_acks_that_java_has_gathered` and those after it. `acks_that_come_long_after_an_operators_reset_count_for_the_replay_and_take_nothing_else` asserts the term.

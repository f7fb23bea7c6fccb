# Go's second subscribe crossed a delivery

**How it showed.** A Go consumer subscribed twice in a row as it reconnected, and then got later messages before earlier ones. On Key_Shared that broke a key's
order. On an Exclusive subscription the next cumulative ack lost the earlier ones. [A wait of 100 ms](early-permits-brought-dropped-messages.md) had helped only Exclusive
and Failover consumers, and only if the second subscribe came that soon.

**Cause.** If a connection breaks under a subscribe, the client notes one more reconnection, and carries it out after it has reconnected. It looks the topic up, empties its
queue, and subscribes. Whatever arrives after the queue was emptied is kept, so it overtakes what was dropped. Nothing that a broker does after the subscribe can mend that.

**Fix.** The lookup comes before the harm, so the owner now takes it as a warning. Any broker redirects a first lookup of Go's to the owner, even to itself, and so the last lookup comes on the
consumer's own connection. The client reads that in order, so all earlier deliveries are in the queue before it is emptied. From that lookup until the attach that follows it, the consumer is sent
nothing. A lookup that no attach follows is given up after a second and a ping's round trip, so a slow network does not end the wait. This holds for two minutes after each attach, for readers too, and on every
kind of subscription but Shared. Those consumers are no longer told their next owner's address, since they would then skip the lookup. The wait of 100 ms stays, for Key_Shared too, and now holds up only the consumer itself.

With `MaxConnectionsPerBroker` above one, or an `http` service URL, the lookup may come by another way, and nothing says whose it is. So the owner also forces the second subscribe. It closes a returning
consumer just before it answers, and ignores its permits. The client has room to note only one reconnection, so that close and any note that was left over become one. Exactly one more subscribe follows, and that one is served.
The consumer keeps its place in the subscription meanwhile, and its acks count. A new consumer that is closed so early [can hang](go-subscribe-never-returned.md), so each is given a mark in its name with its
first answer, by which it shows that it is returning. All this is for releases from 0.20. Earlier ones listen for a close only after the answer, so a connection that breaks under their subscribe leaves no note.

**Rejected.** To send one entry at a time until it is acked proves nothing, because the client picks at random between an ack and the reconnection.

A reader is sent back too, after [the refusal](go-reader-drops-an-entry.md) that makes it name its true place. It is sent nothing in between, so it names that place again, and is not refused again. A `Reader` had seldom
been hit, since it gets one entry at a time until it acks. A consumer that is not durable has no such protection.

**What is left.** A client that does not say its release has only the lookup and the 100 ms, and so has a consumer at its first return after an upgrade of the brokers.
The forced subscribe had [a race of its own](go-acted-late-on-its-first-answer.md).

**Cost.** Each lookup of Go's takes one more round trip, and its ordered consumers look their topic up after a move. Each reconnection of an ordered consumer or a reader, also after a seek, takes one more lookup and subscribe.
A Key_Shared consumer of Go that may be returning gets its first message 100 ms later.
With several connections to a broker, a producer's lookup can pause a new consumer of the same client and topic for a second.

**Test.** `nothing_is_delivered_between_gos_lookup_and_its_second_subscribe_however_long_that_takes`, `gos_second_subscribe_crosses_no_delivery_on_key_shared`,
`deliveries_go_on_if_gos_lookup_was_a_producers_or_nothing_follows_it`, `gos_second_subscribe_crosses_no_delivery_if_it_is_slow_and_unannounced`, `topics/go-subscribes-twice`,
`the_second_subscribe_of_gos_reader_crosses_no_delivery_if_it_is_slow_and_unannounced`, `topics/go-reader-subscribes-twice-with-many-connections`,
`topics/go-subscribes-twice-with-many-connections`.

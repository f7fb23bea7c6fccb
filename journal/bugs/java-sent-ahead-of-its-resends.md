# Java's producer sent a message ahead of its resends

**How it showed.** In one check of the promises, on an overloaded machine, a Java producer had its first two messages stored as 1, 0, 1. Under Pulsar's deduplication the same frames lost message 0.
Its first attach had been answered, and a second later its broker had stopped cleanly and closed it. It wrote message 0 to the next owner *before* its attach, and that owner ignored it.
After the attach it wrote message 1, and then resent 0 and 1.

**Cause.** When the client reads the answer to an attach, it queues a task that resends what is pending and makes the producer ready. If nothing is pending, that task does not check that its attach is still the latest.
A starved client reads an eviction before it runs the task, and another thread begins to reconnect. The old task then makes the producer ready on the new connection. So its sends are written at once,
and those without a receipt are written again when the new attach is answered. A send that comes before the broker has taken the attach was ignored, which left a gap. One that comes after the answer was stored, and so was its copy.

**Fix.** This can only follow an attachment on which nothing was sent. So a Java producer that reconnects was at first trusted if its last attachment was on the same connection and did send. For any other:

- If a send of its was ignored on this connection, its attach is refused once. The client then holds its sends until the next is answered. A send that meets an attach which is taken and not yet answered always had that effect.
- Its first 1,024 sends are watched, until five to ten seconds after it has answered a ping (`deduplication/quirks/early_sends.rs`). One with the bytes of an earlier one is a copy or a twin, and pauses the producer, as too many unread receipts do.
  When it has read its receipts it is sent away, and resends only what has none. Its next attach is trusted, so twins cost one reconnection and none is lost.

No connection is closed, and other clients' stray sends are ignored as before.

**Rejected.** To close a connection that sends for a producer which it has never attached does not cover sends that follow the attach, and interrupts that connection's consumers.
To hold an eviction back until a ping is answered only narrows the race, since the client answers pings ahead of its queued tasks.

**A bug of that fix.** In [checks of the promises](../promise-check.md#the-checks-after-f18268e), a busy producer was sent away with sends on their way, and its attaches were refused while the disks were full. The first that could have been admitted found those old sends,
and was refused too. The client doubles its wait at each failure, so its outage grew by 24 to 37 s. Any failed attach makes the client hold its sends, so an ignored send now counts only against the attach that it meets, and the next
to come on its connection. `ordinary_strays_cost_java_no_attach_after_an_outage` shows it.

**Cost.** One more attach for a Java producer whose topic returns to a lane that ignored a send which it wrote just as it read its eviction, whose very first send crosses an eviction, or that sends twins just after it has reconnected.
That comes 100 ms later as a rule. But a producer that returns to such a lane at the end of an outage waits a whole step of its backoff, which can double the outage, by a minute at most.
At first any ignored send cost that, since only its age told it from an early one, and to trust that would lose messages of a client that stalls. Now a ping goes just *before* the eviction, and what precedes the pong cannot be early
(`ordinary_strays_cost_java_no_attach_when_it_returns_from_another_lane`). A ping behind the eviction would spare a few more, but a lost packet could delay it past an early send.
An exclusive producer is also more likely to lose its topic to a standby, which wins most such races anyway.
The watch takes eight bytes for each unread receipt, and for 32 sends at least. It assumes that a client which answers a ping runs its queued tasks within five seconds.

**A second fix.** Three forms were left: a task that stalls across two whole reconnections, of which the first has sent; a copy that follows more than 1,024 early sends; and one that comes over five seconds behind a pong.
We had thought that to cover the first would refuse each busy producer once more at each unload. It need not, because the stalled task makes the producer ready only if nothing is pending, and an ordinary ignored send is pending.

- Every Java producer that reconnects is now watched, unless its last attachment was on the same connection and ended in a pause.
- If a send of its was ignored and it is not refused for that, its first send must have no higher sequence ID than that one. An ordinary resend has none. A higher one pauses it, and it then resends in order.
- When the watch of the bytes has ended, any send whose ID does not rise pauses it, for as long as the attachment lasts. That takes no memory, and needs no assumption about time.

To try it with stock clients, we made the producer ready by reflection just as it reconnected, as the stalled task does, at each of 15 unloads. Of 2,020 messages, releases 2.10.6, 3.0.7 and 4.2.4 had 2,044, 2,263 and 2,028 stored before,
some out of order. Now each has 2,020, in order. A busy producer that is left alone attaches once for each unload, as before, with batches, batches by key, chunks or none of those.

This costs one more attach, 100 ms later, after a reconnection of a producer whose IDs do not rise, or whose ignored sends have timed out. It comes with the first such ID after the watch, which may be hours later.
The chunks of several threads on one producer can pass each other, and then cost that attach too. The watch's memory is now also taken after an unload.

**A bug of the second fix.** That attach handed an exclusive producer's topic to a standby, with no fault near. With release 4.2.4, a leader that had once reconnected repeated one sequence ID 1,300 sends later, and was fenced every time.
To spare exclusive producers the watch would have brought their copies back. Instead the topic is kept for eight seconds for an exclusive Java producer that is sent away after a pause. Other producers wait meanwhile, unless they come with fencing.
So a standby waits up to eight seconds longer if the leader ends just then. The place is kept in memory only, and a move of the topic opens the race as ever. `a_pause_does_not_cost_an_exclusive_producer_its_topic` shows it.
At first a producer with fencing found a kept topic empty, and so did not fence the standbys, which could later take the topic from it. It now takes a kept topic by force, at no cost.
`force_ends_the_wait_for_a_kept_topic_unless_it_is_the_paused_producers_own` shows that.

**What is left.** Both forms need a task that stalls across two reconnections. An early send whose ID is no higher than that of an ignored one looks like a resend from before it, and is stored ahead of it. A refusal for every ignored send
would cover that, at each unload of each busy producer. And the attach after a pause is trusted, so a second stalled task goes unseen there. To doubt that one too would cost a reconnection for every message whose ID does not rise.
`known_issue_an_early_send_of_javas_is_in_turn_although_its_id_falls_or_it_follows_a_pause` shows both.

**Tests.** `pulsar/src/tests/early_sends.rs`, where `an_early_send_of_javas_is_stored_once_however_starved_its_client_is` and the test after it show the second fix, and with the stock client `producers/java-sends-before-its-answer`.

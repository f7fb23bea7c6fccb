# Java's producer sent a message ahead of its resends

**How it showed.** In one check of the promises, on an overloaded machine, a Java producer had its first two messages stored as 1, 0, 1. Under Pulsar's deduplication the same frames lost message 0.
Its first attach had been answered, and a second later its broker had stopped cleanly and closed it. It wrote message 0 to the next owner *before* its attach, and that owner ignored it.
After the attach it wrote message 1, and then resent 0 and 1.

**Cause.** When the client reads the answer to an attach, it queues a task that resends what is pending and makes the producer ready. If nothing is pending, that task does not check that its attach is still the latest.
A starved client reads an eviction before it runs the task, and another thread begins to reconnect. The old task then makes the producer ready on the new connection. So its sends are written at once,
and those without a receipt are written again when the new attach is answered. A send that comes before the broker has taken the attach was ignored, which left a gap. One that comes after the answer was stored, and so was its copy.

**Fix.** This can only follow an attachment on which nothing was sent. So a Java producer that reconnects is trusted if its last attachment was on the same connection and did send. For any other:

- If a send of its was ignored on this connection, its attach is refused once. The client then holds its sends until the next is answered. A send that meets an attach which is taken and not yet answered always had that effect.
- Its first 1,024 sends are watched, until five to ten seconds after it has answered a ping (`deduplication/opening.rs`). One with the bytes of an earlier one is a copy or a twin, and pauses the producer, as too many unread receipts do.
  When it has read its receipts it is sent away, and resends only what has none. Its next attach is trusted, so twins cost one reconnection and none is lost.

No connection is closed, and other clients' stray sends are ignored as before.

**Rejected.** To close a connection that sends for a producer which it has never attached does not cover sends that follow the attach, and interrupts that connection's consumers.
To hold an eviction back until a ping is answered only narrows the race, since the client answers pings ahead of its queued tasks.

**A bug of that fix.** In [checks of the promises](../promise-check.md#the-checks-after-f18268e), a busy producer was sent away with sends on their way, and its attaches were refused while the disks were full. The first that could have been admitted found those old sends,
and was refused too. The client doubles its wait at each failure, so its outage grew by 24 to 37 s. Any failed attach makes the client hold its sends, so an ignored send now counts only against the attach that it meets, and the next
to come on its connection. `ordinary_strays_cost_java_no_attach_after_an_outage` shows it.

**Cost.** One more attach for a Java producer whose topic returns to a lane at which it once had a send ignored, whose very first send crosses an eviction, or that sends twins just after it has reconnected.
That comes 100 ms later as a rule. But a producer that returns to such a lane at the end of an outage waits a whole step of its backoff, which can double the outage, by a minute at most.
Only their age tells its old sends from early ones, and to trust that would lose messages of a client that stalls (`known_issue_ordinary_strays_cost_java_no_attach_when_it_returns_from_another_lane`).
An exclusive producer is also more likely to lose its topic to a standby, which wins most such races anyway.
The watch takes eight bytes for each unread receipt, and for 32 sends at least. It assumes that a client which answers a ping runs its queued tasks within five seconds.

**What is left.** A task of the client's that stalls across two whole reconnections, of which the first has sent; a copy that follows more than 1,024 early sends; and one that comes over five seconds behind a pong.
The frames of the first begin as those of every ordinary unload, so to cover it would refuse each busy producer once more at each. A longer watch would only move the other two limits.
`known_issue_an_early_send_of_javas_is_stored_once_however_starved_its_client_is` shows all three.

**Tests.** `pulsar/src/tests/early_sends.rs`, and with the stock client `producers/java-sends-before-its-answer`.

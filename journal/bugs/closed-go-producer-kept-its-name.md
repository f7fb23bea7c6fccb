# Go's client locked itself out of a producer name

**Symptom.** A Go producer was closed while it waited for a lookup, as during any takeover. Its name then stayed busy until the whole client was closed.

**Cause.** The client sends that close on the old connection, and goes on to attach on the new one. Nothing is behind that attachment, but its
connection answers pings, so it looked like an idle producer.

**Fix.** When a Go producer that has reconnected and sent nothing is in another's way, it is told to attach again, and keeps its place meanwhile. A live
one repeats its attach on the same connection, and is not asked again. One that has not within 10 s is dropped, and the rival is let in.

**Cost.** The rival waits 10 s. A live producer that cannot look its topic up in that time, or whose first send crosses the question, is detached
as in any reconnection, and may then lose its name or its exclusive access to the rival.

**A loss that this fix caused.** For 512 sends after a repeated attach, a send with the bytes of an earlier one is dropped as a copy. The simulator found that
the question now exposed twins to that. Such a twin was later resent, taken for the resend of the first, and lost. So after the question, a send with the bytes
of the one before it has its producer sent away behind its receipts. The producer's next attach on that connection shows that it has read them, so the
first one's fingerprint goes. A twin is then resent and stored, and a copy is not resent at all. That costs one connection. We first thought of
proving by pings that no copy can come, but Go's client writes its pongs past its queue of sends.

**Test.** `a_producer_that_was_closed_while_it_reconnected_gives_way_to_a_rival`,
`a_producer_that_is_only_idle_keeps_its_name_and_its_connection_and_is_asked_once`,
`a_twin_is_not_lost_because_its_idle_producer_was_asked_to_attach_again`.

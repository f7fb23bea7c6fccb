# A twin was lost after Go's client had repeated an attach

**Symptom.** Go's client attached a producer a second time by itself, as it may after a reconnection. Among its next 512 sends, however much later, were two
[twins](twins-were-taken-for-resends.md). Both were acknowledged, and one was stored.

**Cause.** After such an attach the client [may write a send twice](attach-overtook-its-own-sends.md), so the second twin was dropped as a copy. The client missed its
receipt, reconnected and resent it, and it was then taken for a resend of the first.

**Fix.** There was a way to save a twin already: the producer is sent away behind its receipts, and by coming back on that connection it shows that it has read them.
It costs the connection, and served only an attach that the broker had asked for. It now serves wherever a copy is unlikely, or the connection is lost anyway:
five to ten seconds after the attach, once a new send has followed the copies, at a second match in a row, and if the next sequence ID is no higher.

**Rejected.** To do so for every match makes each producer with one send under way cost its client the connection. That makes the client's other producers repeat
their attaches, and so on. To store the match doubles ordinary messages.

**Cost.** A copy that is held up for over five seconds costs the connection.

**What remains.** The first pair of twins in those seconds, followed by a higher ID, is frame for frame a straggler and its copy. So are twins with other sends between them.
No fix can close that. Let the broker get X, X and Y, and let the connection then break before anything else arrives. In one run the second X is a twin, and the client has read the first one's receipt. In the other it is
a copy, and the client has read nothing. Both clients resend X and Y, so a broker loses the twin or doubles an ordinary message.

Without a break, a ping behind that receipt could show that it was read, and the twin could then be stored out of turn. That would only narrow the case, and has not been built. It would double an ordinary message whenever the client
[throws its receipts away and still answers pings](attach-overtook-its-own-sends.md), which it does in just these seconds.

**An attempt that failed.** If all stragglers had their receipts before the repeated attach was answered, the client would write no copies, and every match could be saved as a twin. So the answer was held back until a
barrier had passed without a send from that producer, and the seconds in which a match counts as a copy were dropped. The test of this bug then passed. But `go run ./reattach -for 10s` still showed 20 copies, against 24
without the hold: a straggler can lie behind up to 255 sends of other producers, and nothing says when the last has come. So an ordinary producer's lone copy was taken for a twin, which costs its client the connection and
doubles the message if its receipt is thrown away. `sends_that_a_repeated_attach_overtakes_are_stored_once_and_in_order` failed for that. Such a copy is rare, and ten runs with the real client stored nothing twice.
But it needs nothing of the application, whereas a twin needs one that repeats its sequence IDs. So the attempt was undone.

**Tests.** `a_twin_is_stored_after_a_repeated_attach_unless_it_looks_just_like_a_copy`, and for what remains `twins_right_after_go_s_repeated_attach_are_stored_as_one`.

**A bug that this fix caused.** It saved only the twin of a new entry, and no longer the twin of a resend. Seed 85880200042078 at `3ba3f3e` showed two such twins being dropped, and a later
receipt passing them. What matters is that the first twin is the producer's newest entry, so that is now the condition. Test: `the_twin_of_a_resend_is_stored_after_a_repeated_attach`.

It can also double a resend, as it could a new message, if that resend's copy is over five seconds late and the client has thrown the receipt away.

**A form that the simulator found.** Seed 64402700097971 with `--faults restore-metadata` failed for want of progress, at `51757b8` and at `3ebacfa`. A restore brought old fingerprints back, and a Go producer that had repeated its attach
then sent two messages with the very bytes of an old one. The first was taken for a resend. The second got no receipt, and nothing followed it. That entry was not the producer's newest, which the rule above needed,
because it was the newest fingerprint that was forgotten when the producer came back. A name now remembers which entry the first twin was, and forgets just that one. So the twin of any resend is answered, and the entries behind
it are still recognised. A copy that is taken for a twin costs the connection, as above. To remember the entry's offset made a name larger than it is charged, so it keeps one byte that counts from the newest entry.
If 255 fingerprints follow the first twin's, the second is therefore answered as a resend, just as the first was.
Tests: `the_twin_of_an_older_entry_is_answered_after_a_repeated_attach` and `the_twin_of_an_older_entry_is_stored_and_the_entries_behind_that_are_still_recognised`.

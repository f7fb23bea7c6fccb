# A resend was stored twice, because Go's client attached again before it had the receipt

**Symptom.** A scripted producer of Go's repeated its attach, and over five seconds later wrote a resend and its copy. It then attached once more, before the resend's receipt had been sent.
On its next connection it resent the message, which was stored again. Under a time to live the same could happen to a new message. It was found by reading, and has not been seen with the real client.

**Cause.** So late a copy [is taken for a twin](a-twin-was-taken-for-a-stragglers-copy.md), and its producer is sent away behind its receipts. An attach on that connection was taken to show that the client had read them,
so the entry's fingerprint was forgotten. That was not done while a send was unconfirmed. But a resend is never unconfirmed, nor is an entry whose receipt waits for a commit.

The real client can attach unasked. It reconnects once for each notice that a connection has closed, keeps one such notice while it reconnects, and gets one from every connection that it has tried.
So by its source it can do this if two connections fail during successive reconnections, and the one that holds stalls for five seconds.

**Fix.** A topic [already counted](a-name-expired-before-its-receipts.md) each name's receipts that wait for a commit. It now counts those of resends too, and forgets nothing at an attach while any waits.
The connection is closed without that receipt, so the client resends the first twin, and a second one is stored behind it.

**Rejected.** To forget only once the producer has been told to leave would lose a true twin, if the attach came between the receipt and that notice.

**Cost.** No format changes. Each resend updates a small map twice. No attempt failed. A receipt that was sent and [thrown away](a-twin-was-taken-for-a-stragglers-copy.md) still counts as read.

**Test.** `an_attach_that_comes_before_the_receipt_of_a_first_twin_doubles_and_loses_nothing` lets the attach come at every confirmation.

**A bug that this fix caused.** A lane closes a connection only at the end of its turn, and first writes what is queued for it. If storage confirmed in that same turn, behind the attach, the receipt went out after all.
Go's client listens for receipts while it attaches, so it would resend only the second twin. That was taken for a resend of the first, and was lost. It was shown with a scripted producer, not with the real client.
The same had been possible before if the first twin was still unconfirmed. Whenever the fingerprint is kept, that producer is now sent no more receipts on that connection. This costs each receipt one more look at its connection.
Test: `a_confirmation_in_the_turn_that_hangs_up_on_a_twin_s_producer_doubles_and_loses_nothing`.

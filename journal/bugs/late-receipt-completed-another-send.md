# A late receipt completed another send with the same sequence ID

**Symptom.** Storage stalled for longer than a producer's send timeout, and its application gave every message one sequence ID. Messages were then
acknowledged before two disks had them, and with other messages' IDs. One was acknowledged and never stored.

**Cause.** A receipt names only the sequence ID. Java's, Go's and C++'s clients credit it to their oldest waiting send with that ID. Once a send
has timed out, its receipt completes the next, and every later receipt is one send early too.

**Fix.** A producer that has repeated an ID is sent no receipt that is a second late, nor any after it. It is told to attach again, and resends
what it still waits for. Those resends are recognised by their bytes and always answered, so it makes progress however slow the disks are.

At first that doubled messages, in two ways. Twins repeat an ID, and their resends were [in doubt](twins-were-taken-for-resends.md), so they were stored
again, were late again, and were resent for as long as the disks were slow. A name now counts the entries whose receipts were withheld, and there is no
doubt about those. And a second run of a named pulsar-rs producer seemed to repeat IDs, and changes the bytes of its resends. That client never has two
sends with one ID, so it is exempt.

The fix also had two holes. A producer that had been sent away for another reason, as slow disks cause, still got its late receipts. And a topic's deletion forgot that
a receipt had been withheld, so that later ones followed it, which the simulator found. Both facts now outlast the attachment. They are shown by
`a_late_receipt_is_withheld_although_its_producer_has_been_sent_away_already` and `no_receipt_follows_one_that_was_withheld_although_the_topic_is_deleted`.

**Rejected.** To hold a receipt while a later send with its ID is unconfirmed keeps that send from being lost, but still gives it the wrong
ID. A producer that never pauses would get no receipt at all.

**Cost.** While storage takes over a second, such a producer reconnects for each round of sends. In Go that costs the connection.
An exclusive producer may lose its topic to a standby then.

**What no broker can fix.** The broker stores a send at once, and writes its receipt. The network holds that back until the send has timed out, and
the application sends another with the same ID. The receipt arrives and completes it, and the connection breaks before the broker has read it. Up to the
break, the broker has seen one send and nothing else, exactly as in a run in which all went well and the receipt was owed. The receipt has no field that
a client compares but the IDs that the application chose. Nor can the broker make up for it afterwards: the client has
forgotten the second send, and never resends it. A client does not say its timeout either, so one under a second is not covered, and neither
is a first repeat that is still on its way when the late receipt leaves, or a resend that times out again.

**Test.** `a_late_receipt_is_withheld_only_from_a_producer_whose_numbers_repeat`,
`twins_whose_receipts_were_withheld_are_stored_once_however_slow_the_disks_stay`,
`no_receipt_is_withheld_from_pulsar_rs_although_its_next_run_counts_from_zero`, and for what remains the case `producers/late-receipt`.

# A plain consumer's visit undid a view's acks

**Found by** an independent test of the core, with Java's stock client and no fault.

**How it showed.** A view committed acks of three messages, and left an earlier one unacked. A consumer without `readCompacted` attached for a moment, and that message expired. The next view got all four, and billed three again.

**Cause.** The end of a view saved only its floor. To bring back what a limit had dropped, `prepared::on_view` took the cursor there, which erased the acks beyond it.

**Fix.** The end of a view saves those acks too (`ViewAcks`), and the next begins with them. Acks that transactions hold stay held, and are added when they commit.
The first fix saved nothing if an ack was held. An independent test of it showed that the next view then lost whatever expired, even a tombstone.

**Tests.** `a_view_keeps_its_acks_and_gets_what_has_expired_after_a_plain_visit` and the one after it.

# A late resend got a receipt for a message that had expired unseen

**Found by** a review of the promises, and shown with Python's client. A message was on the disks when its broker died, and the outage outlasted its time to live. Another producer came back first, so the subscription dropped
the message and went on. Then the resend was acknowledged.

**Cause.** A successor [waits only briefly](../append-time.md#the-entries-that-a-successor-finds) for such a resend, and did not remember what it had given up.

**Fix.** The topic saves which recovered entries a time to live has dropped unacked, in the commit that drops them. A resend of one is refused. That is the one answer that keeps every promise, since a send that fails may have been stored:
to deliver the entry breaks the order, and to store it again shows readers two copies. C++'s client fails a send only if it is called damaged, so Python reports `ChecksumError`.

**The same in a feed.** There even a prompt resend was acknowledged and never delivered, since it gave a new life only to its source's entry. It now gives one to the feed's recovered pointers too. Nothing says which is its own,
so all of them count as stored at the takeover. What a feed has dropped is noted in its sources. The test is `a_resend_after_a_long_outage_reaches_the_feed_or_fails`.

**Cost.** The state ledger has a new record. At first the producer had to attach again after each refusal, and an independent test found that 257 of them took 27 s. It now stays, since the refused send leaves no gap. The send also fails if another subscription has had the message.

**What is left.** Go's client, Java's before 2.8, a replicator and a device cannot be told to fail a send, and C++'s before 3.2 cannot always be told from Java's. They would repeat it for ever and send nothing else, so they still get the receipt.

**Tests.** `the_resend_of_a_message_that_has_expired_unseen_fails_and_its_producer_goes_on`, the case `expiry/resend-after-its-message-expired`, and for what is left `known_issue_gos_late_resend_after_a_long_outage_gets_no_receipt`.

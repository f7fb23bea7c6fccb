# A late resend got a receipt for a message that had expired unseen

**Mended by [dating every recovered entry by its takeover](../append-time.md#the-list-was-withdrawn).** No such entry expires in the outage, so every resend gets its receipt and none is stored again. The tests are
`a_recovered_message_is_delivered_in_its_turn_and_every_clients_late_resend_gets_its_receipt`, `a_resend_after_a_long_outage_gets_its_receipt_and_reaches_the_feed`, and the cases `expiry/reader-gets-a-late-resend-once`,
`expiry/python-resends-late`, `expiry/go-resends-late` and `expiry/device-resends-late`. What follows is the first fix, which has been deleted.

**Found by** a review of the promises, and shown with Python's client. A message was on the disks when its broker died, and the outage outlasted its time to live. Another producer came back first, so the subscription dropped
the message and went on. Then the resend was acknowledged.

**Cause.** A successor [waits only briefly](../append-time.md#the-entries-that-a-successor-finds) for such a resend, and did not remember what it had given up.

**Fix.** The topic saves which recovered entries a time to live has dropped unacked, in the commit that drops them. A resend of one is refused. That is the one answer that keeps every promise, since a send that fails may have been stored:
to deliver the entry breaks the order, and to store it again shows readers two copies. C++'s client fails a send only if it is called damaged, so Python reports `ChecksumError`.

**The same in a feed.** There even a prompt resend was acknowledged and never delivered, since it gave a new life only to its source's entry. It now gives one to the feed's recovered pointers too. Nothing says which is its own,
so all of them count as stored at the takeover. What a feed has dropped is noted in its sources.

**Cost.** The state ledger has a new record. At first the producer had to attach again after each refusal, and an independent test found that 257 of them took 27 s. It now stays, since the refused send leaves no gap. The send also fails if another subscription has had the message.

**The other clients.** Go's client, Java's before 2.8 and C++'s before 3.2 can fail no single send. Such a producer is sent away, and its next attach is refused as for a full backlog, at which it fails all that is pending.
A replicator gets the refusal. It reads the message again, and that is a new send; no real Pulsar was run for this.

A device's resend did not even give its entry a new life. Its guest now remembers what the takeover found, and its return does that (`DeviceStore::revive`). If it is too late, the packet ID is forgotten and the resend is stored anew, since MQTT 3.1.1 has no refusal.

**What is left.** A reader then sees both copies, as does a subscription that had the first before the outage. The guest's list is a new record, so that it outlives a second takeover (`expiry/device-resends-after-two-takeovers`).

## Why the first fix could not serve devices

A device's late resend has three possible answers. To acknowledge it alone confirms a message that the subscription will never get. To store it shows readers two copies, and the first cannot be hidden, since one may have read it.
To refuse it is right, but MQTT 3.1.1 can only hang up, and the device then resends for ever. Version 5 has a code for it, but Paho 2.1 for Python ignores the code of a `PUBREC` and reports success, which would turn the copy into a loss.
So it was stored.

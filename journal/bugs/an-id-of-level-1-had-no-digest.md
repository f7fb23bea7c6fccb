# A packet ID of level 1 had no digest

**Found by** an independent test, and then by four of 100,000 seeds.

**How it showed.** A device had a message at QoS 2 under way when the cluster was finalized. If all disks were later put back, a new message under that ID was confirmed and not stored.
And the old message was stored twice if etcd started cold between the device's return and its resend, or if its client did not set `DUP`.

**Cause.** Level 1 saves no digest. The first patch guessed instead: it believed `DUP`, and forgot the ID at a cold start if the device had "had a connection in which to resend". A connection can break before that.

**Fix.** At level 2 a topic [recovers the digest](../packet-ids.md#ids-of-level-1) from its owner's memory or from the stored entry, before the device is told anything. A cold start forgets no ID.
If retention has deleted the entry by then, no server can tell a resend from a new message of a lost history. That page shows why, and promise 11 has the term.

**Tests.** `an_id_of_the_first_level_is_given_the_digest_of_its_message`, and the two after it, of which the last asserts that term.

# A twin that was ignored had a chunk stored twice

**Symptom.** Seed 43591600000887 with `--faults restore-metadata` failed at `f9ecb46d`. A Go producer had two chunks stored, was sent away before any receipt, and resent them on
a new connection. The first was known as a resend, and the second was stored again. The restore played no part.

**Cause.** The producer had repeated its attach, so its sends were watched for stragglers. Its third chunk paused it, since it might have only two unread receipts, and twins followed that chunk.
They were to be ignored, but the watch came first, and sent the producer away [to save the second twin](a-twin-was-taken-for-a-stragglers-copy.md). When such a producer comes back on the same connection,
its newest fingerprint is forgotten, because that is the first twin's, whose receipt it has read. Here neither twin had been stored. The newest fingerprint was the second chunk's, whose receipt was held back.

**Fix.** The sends of a paused producer are no longer watched. None of them is stored or answered, and the pause ends only with the attachment, after which the client resends them all.
So the watch has nothing to decide. The change drops no send that was stored before.

**Cost.** None.

**Test.** `twins_that_a_paused_producer_sends_after_a_repeated_attach_double_no_chunk`.

## Twins that were dropped by their number did the same

**Symptom.** It was found by reading, and then shown by a test. Under Pulsar's deduplication, two chunks whose receipts were held were followed by three twins with a used sequence ID. The second chunk was stored twice.

**Cause.** The same. The rule had dropped the first twin, so the newest fingerprint was the chunk's.

**Fix.** Under that rule no fingerprint is forgotten for a twin. Twins share their ID, so the rule calls the second a duplicate anyway. With that, every send that the watch remembers and that leaves its producer
attached and unpaused is stored, or is known as a resend.

**Cost.** None.

**Test.** `twins_that_are_dropped_by_their_number_behind_a_held_receipt_double_no_chunk`.

# After an accepted loss, Pulsar's rule dropped the resend of a lost message

**Symptom.** An operator gave up the end of a topic with `accept-loss`. A producer resent one of those messages, and got a receipt although the topic
no longer had it. An application that resumes from its last sequence ID would have skipped them all.

**Found by** reading, while the other ways of forgetting a name were removed.

**Cause.** A topic whose checkpoint lies beyond its entries forgot its fingerprints, but kept its names' highest numbers.

**Fix.** It forgets both. An application may then store again what had survived, which `accept-loss` warns of.

**Test.** `neither_a_fingerprint_nor_a_number_outlives_an_entry_that_was_given_up`.

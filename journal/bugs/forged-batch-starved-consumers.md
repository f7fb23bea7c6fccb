# One forged batch starved a topic's consumers

**Symptom.** After one byte that claimed to be a batch of 50 million, a consumer got none of ten honest messages.

**Found by** an independent audit.

**Cause.** The broker took a permit for each message that the metadata claimed, and the consumer could never give them back.

**Fix.** Claims that cannot be true are refused, and a consumer that discards a batch as unreadable gets its permits back. Our first
fix stored a plain batch that did not parse, and only charged less for it. Java's client showed that to be wrong: it drops its
connection at such a batch, and is sent it again for ever. So a plain batch must now parse.

The same could still be done with a compressed batch. So that is now decompressed before it is stored, and must parse too.

**Cost.** A broker decompresses every compressed batch of up to 16 MiB once. It is stored and delivered as it came.

**What is left.** A broker has no key to an encrypted batch. And a payload that it cannot decompress is stored, because honest clients send such: pulsar-rs frames
its Snappy. A refusal would stop those producers, where the bug needs a faulty one. An operator's skip ends it. `topics/unreadable-batch` shows this.

**Tests.** `a_compressed_batch_must_hold_as_many_messages_as_it_claims`, `topics/lying-batch`, `a_claim_that_cannot_be_true_is_refused_by_name`,
`a_consumer_that_discards_a_batch_as_unreadable_gets_its_permits_back_once`, `key_ranges_properties_table_views_and_forged_batches`.

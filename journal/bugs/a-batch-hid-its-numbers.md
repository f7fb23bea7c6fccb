# Pulsar's rule judged a batch by its first sequence ID

**Symptom.** With deduplication on, and Go's or Python's client:

- A compressed or encrypted batch that began with a repeat was acknowledged and dropped, with all its new messages.
- A repeat that began inside a compressed batch of Go's was stored twice.
- A restarted application was told the first ID of its last batch as the highest, and so sent the rest of that batch again, which was stored.
  If it repeated the whole batch instead, and the topic moved between its attach and the repeat, that was stored twice too.
- A restarted application that batches by key lost a batch that its last run had never sent, if another key's batch had held a higher ID.

**Cause.** These clients declare only a batch's first ID. The broker read the others only if the batch was not compressed, and only for the producer's gaps.
Where an earlier producer had really ended was kept beside those, only in memory, and all IDs below that were taken to be stored.

**Fix.** Under the rule, the broker decompresses such a batch (`message/src/compression.rs`). The IDs that follow its first without a gap count as if
the client had declared them, and so are saved, replayed and told. A batch that cannot be read may hold any ID, and is stored. Where an earlier producer
ended is saved with the gaps, and does not count if it had sent out of order.

**Rejected.** To tell a new producer the highest ID in any batch would make an application that batches by key skip the other keys' batches.
To reckon the end from the first ID and the number of messages needs no codec. It loses a batch whose IDs are sparse, and tells a restarted
application too high an ID if one was repeated within the batch.

**Cost.** The record `Counted` has one more field. There are four small dependencies, for LZ4, zlib, Zstandard and Snappy. Under the rule, a batch of these clients is decompressed three times. No batch is
decompressed beyond 16 MiB or a thousandfold. An application that repeats an encrypted batch has it stored twice, where Pulsar would drop it.

**What no broker can fix.** One application repeats the IDs 0 and 1 in an encrypted batch, and another repeats 0 and adds the new 9. Both frames say
"first ID 0, two messages", and the broker has no key. To drop the one is to lose the other's message, so both are stored.

**Tests.** `a_packed_batch_that_begins_with_a_repeat_is_stored_for_its_new_messages`, `a_repeat_that_begins_inside_a_compressed_batch_of_go_s_is_dropped`,
`a_new_producer_is_told_where_the_last_batch_ended_and_no_takeover_forgets_that`,
`a_sparse_last_batch_is_dropped_although_a_takeover_precedes_its_repeat`, `the_batch_of_a_key_that_go_s_last_run_never_sent_is_stored`, the case `producers/go-repeats-compressed-batches`, and for what remains
`a_repeat_in_an_encrypted_batch_is_stored`.

# A resend brings a deleted topic's message back

**This is open.** A review of the promises' exceptions found it there, with neither a proof nor an attempt.

**How it shows.** A receipt is lost with its connection, and the topic is deleted by force. The producer returns, which makes the topic anew, and its resend is stored there under a new ID.

**Cause.** The fingerprints go with the rest of the topic's state.

**No fix has been built.** The shard could keep them for `deduplication_seconds`. It must not keep the highest sequence IDs, or the next topic of that name would drop new messages.
Fingerprints are kept by their entries' offsets, so they would have to outlive the deleted topic's chain and ledger number, be saved under its name, and go on being charged to a namespace that may be deleted too.

**Test.** `terms/resend-after-a-deletion` is expected to fail.

# A resend brings a deleted topic's message back

**This is open.** A review of the promises' exceptions found it there, with neither a proof nor an attempt.

**How it shows.** A receipt is lost with its connection, and the topic is deleted by force. The producer returns, which makes the topic anew, and its resend is stored there under a new ID.

**Cause.** The fingerprints go with the rest of the topic's state.

**Nothing has been tried.** The shard could keep them for `deduplication_seconds`. It must not keep the highest sequence IDs, or the next topic of that name would drop new messages.

**Test.** `terms/resend-after-a-deletion` is expected to fail.

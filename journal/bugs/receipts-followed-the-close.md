# After an unload, Go's producer was given other messages' IDs

**Symptom.** A Go producer whose sequence IDs repeat was sent away while sends were under way. Seventeen of its messages were then
acknowledged with IDs that were 18 too high.

**Cause.** The broker sent its close at once, and the receipts followed as their entries were confirmed. Go's client ignores receipts from
a close until it begins to attach again. It credited the rest to its oldest sends, since they had the same sequence ID.

**Fix.** A producer hears of its eviction behind all that its shard had queued. It is detached at once, as before.

**Cost.** An evicted producer starts to come back one confirmation later, and has less to resend.

**Test.** `no_receipt_follows_the_close_that_sends_a_producer_away`.

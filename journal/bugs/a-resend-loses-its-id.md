# A resend's receipt loses its ID after a merge and a takeover

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A producer is away without its receipt. Its message is merged, its shard changes hands, and retention deletes it with three later ledgers. The resend is rightly not stored, but its receipt has the ID -1:-1. The promise allows that only after 16 later ledgers.

**Cause.** `Bygone::keep` in `topics/src/entries/bygone.rs` uses `Chain::numbered_ledgers`, which knows only the pages at hand. A new owner reads a producer's pages only when that producer attaches.

**Proposed fix.** Save each fingerprint's generation with it. That would also mend [the stall of a returning producer](a-buckets-outage-stalls-a-returning-producer.md).

**Test.** The case `archive/resend-loses-its-id`, which is expected to fail.

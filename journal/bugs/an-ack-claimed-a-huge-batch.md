# One ack took gigabytes

**Found** by an independent test of odd input, with a scripted client that calls itself Go's.

**How it showed.** An ack in a transaction named one message 30,000 times, as a batch of a million. The broker grew beyond 3 GiB.

**Cause.** The limit on an ack's bits was checked before Go's workaround had made them. A cumulative ack by index also set its bits one by one.

**Fix.** They are counted before they are made, and made by the word.

**Test.** `an_ack_that_claims_huge_batches_is_refused_before_their_bits_are_made`.

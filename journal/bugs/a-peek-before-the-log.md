# A peek before the log's start ended the broker

**Mended.**

**How it showed.** A tester peeked at a subscription that had rows of a table unacked, after retention had taken their ledger. The broker panicked, and so did each one at which the call was repeated.

**Cause.** Before [compaction](../compaction.md), no cursor lay before its chain's start. One of the three kinds of peek relied on that.

**Fix.** The peek itself checks, and finds no entry. `no_mix_of_requests_breaks_an_invariant_or_the_table` sends clients' and operators' requests at random to such cursors, and found the same panic by itself.

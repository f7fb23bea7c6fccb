# One disk that read slowly held backlogs and repair to 0.3 MB a second

**Found by** an independent test of racks, which delayed each read of one node by 200 ms.

**Cause.** A read always began at the holder in the reader's own rack, or at one picked by the ledger's number. Health went by pings and syncs alone, and a hedged read taught the next one nothing.

**Fix.** Brokers and repair keep a moving average of each node's reads (`ledger/src/read_time.rs`). One that takes over 100 ms, and four times as long as another, is asked last until that is forgotten.
The same test then read 85 MB a second and drained 30, in a debug build. **Cost:** such reads cross racks.

**Tests.** `a_holder_that_has_read_slowly_is_asked_last_for_a_while` and `a_source_that_reads_slowly_is_seldom_asked`.

# A fetch told a partition's end as -1

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** A job on aiokafka read 32 partitions until each position had reached the high watermark. Most such jobs ended early, one with 2,000 of 6,400 records.

**Cause.** A fetch was answered as soon as one partition had records. A partition whose reader was still starting got no error, and the end -1.

**Fix.** A fetch waits for its new readers, for half a second at most. A partition that is still not ready gets `NOT_LEADER_OR_FOLLOWER`, and its reader stays open for the next fetch. It cannot be left out, since Java discards an answer that lacks a partition.

**Cost.** The first fetch after a seek or a move waits for its slowest partition, up to that half second.

**Test.** `a_partition_is_never_answered_without_an_error_and_without_its_end`.

# Sarama skipped its backlog behind a gap in the offsets

**Found by** a model tester, at `1ecf8a5c`. It needs no fault.

**How it showed.** A group on Sarama had read everything and stopped at the offset 100. One message was aborted, and 100 records followed. The group got none of them, with no error, and its next commit let the retention delete them.

**Cause.** A fetch from before a partition's start goes on at the oldest record. But Sarama first compares its offset with the first one that it is told, which was 101, and then skips to the end by itself.

**Fix.** The first offset that is told is never above that of a group which holds the partition.

**Cost.** While a group stands before a gap, or before records that a limit has dropped, the partition seems to begin there for all clients.

**Test.** `the_first_offset_is_never_told_above_that_of_a_group`.

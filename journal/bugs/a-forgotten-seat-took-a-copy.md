# A forgotten node that still ran kept a takeover from ending

**Found by** seed 62060100055896 at `3b239131`.

**How it showed.** After a power cut, an operator declared a seat's node lost while it was still running. The shard's new owner claimed it 760 times in two minutes, and never served it.

**Cause.** The recovery sent its copy to every seat, that node included, and counted its answer. The record that closed the generation therefore named the node as an extra holder. The store rightly refuses to name a lost disk, so the owner claimed again and did the same.

**Fix.** A copy on a disk that is declared lost counts for nothing, so the recovery goes on to a substitute.

**Test.** `a_seat_that_is_declared_lost_and_still_runs_is_not_counted_as_a_copy`.

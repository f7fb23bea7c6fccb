# Kafka's offsets repeated after a restore of all disks

**Found by** a model tester, at `1ecf8a5c`.

**How it showed.** Every node was stopped, and every `data_dir` was put back from a copy. The offsets 100 to 199 were given out twice, and a consumer that had kept its offset 200 missed 100 new records.

**Cause.** A cold start raises the generations' numbers by the seconds that have passed, which keeps message IDs apart. Offsets leapt only at the far larger skips of a loss or of a restore from a bucket.

**Fix.** A storage node already notices that its files are a copy. If it comes to a roll call so, it now counts that in the roll call's record. That begins [an era](../kafka-offsets.md#how-far-the-count-leaps), and every topic's count leaps.

**What is left.** A node goes by the birth of its directory. So an image of a file system is not noticed, and nor are files that are copied into the old directory, as a second tester showed. The latter could be noticed by the time of change of a file that every start writes anew. That has not been tried.

**Cost.** Offsets also leap if one node is moved to a new disk while the whole cluster is stopped.

**Tests.** `a_copy_at_a_cold_start_begins_an_era_and_the_start_itself_does_not`, and `known_issue_no_index_is_used_again_after_a_restore_that_leaves_no_trace`.

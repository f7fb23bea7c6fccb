# A last chunk without its others is searched for back to the topic's start

**Symptom.** A replicator begins in the middle of a chunked message, so only its last chunks are stored. Each subscription that comes to the last one reads the topic backwards to its
start, and the consumer that was to get it gets nothing else meanwhile. The search takes its turns like any other read, so nobody else waits, and nothing is lost.

**Cause.** A message's chunks may lie any distance apart, and only the start of the topic proves that one is missing. Any other producer's orphan is refused, and now [every replicated chunk is](a-replicators-outage-lost-a-chunked-message.md#the-fix-that-stands), so only release 0.1.0's are left.

**Tried first.** Each bound that we found turned this wait into a loss.

- A fixed reach, or one by publish time, passes over a message whose producer paused.
- A topic records which messages cross from one ledger to another, so the search could end at the ledger's start. But it records none that it has given up, or that an older
  build began, although their chunks are still there, and are delivered today.
- To end the search where the topic began to track its chunks was built. It passed over the orphan at once, and also over a whole message that an older build had stored, as
  `the_retention_keeps_the_first_chunks_that_an_older_build_stored` showed. No stored record says which build wrote an entry. It also lost one whose owner had crashed before it saved that place.
- To drop the chunk when it is sent loses those same messages.

**Fix.** The search ends at the topic's first chunk. That offset is saved with the checkpoint that covers it, so a crash cannot lose it, and a loss of state sets it to zero. A generation's format now says
which build wrote it, and the bound is not used while a ledger of format 2 is left. So the search still goes back that far, and through all the chunked messages that a topic has had.

**Test.** `a_last_chunk_without_its_others_is_passed_over_at_once`. `known_issue_a_last_chunk_without_its_others_is_passed_over_at_once_after_other_chunks` is expected to fail.

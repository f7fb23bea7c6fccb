# A repeat from inside Go's last batch is stored, if its IDs are not consecutive

**Found by** an independent test of the core. A Go producer sent the IDs 4, 8 and so on to 400 in one batch, restarted, and repeated the last 50. All were stored twice. A later test showed the same of Python's batches when the first run began at 0. **It is open.**

**Cause.** Go does not declare a batch's highest ID. The broker counts those inside only while they follow one another, since one that is left out may be in another key's batch that was never sent. So the name's highest stayed 4.

**Why the obvious fix fails.** The broker could drop a send whose IDs were all in earlier batches. But the next run is told 4, and a client that chooses the IDs itself counts on from there, through numbers that the earlier run's batches by key have used. Those new messages would be lost.
Telling it 400 instead would make an application that resumes from that answer skip the batches that were never sent. Comparing each repeated message's content would be exact, and is left to try.

**Test.** `known_issue_a_repeat_from_inside_a_sparse_batch_of_go_s_is_dropped`.

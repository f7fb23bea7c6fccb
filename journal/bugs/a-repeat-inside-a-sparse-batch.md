# A repeat from inside Go's last batch is stored, if its IDs are not consecutive

**Found by** an independent test of the core. A Go producer sent the IDs 4, 8 and so on to 400 in one batch, restarted, and repeated the last 50. All were stored twice. A later test showed the same of Python's batches when the first run began at 0. **It is open.**

**Cause.** Go does not declare a batch's highest ID. The broker counts those inside only while they follow one another, since one that is left out may be in another key's batch that was never sent. So the name's highest stayed 4.

**Why the obvious fix fails.** The broker could drop a send whose IDs were all in earlier batches. But the next run is told 4, and a client that chooses the IDs itself counts on from there, through numbers that the earlier run's batches by key have used. Those new messages would be lost.
Telling it 400 instead would make an application that resumes from that answer skip the batches that were never sent.

**No exact fix is possible.** Comparing contents does not settle it either. Let a producer that chooses no IDs batch by key, and send the same heartbeat for four keys in turn. Its first run ends when only the batch 4, 8, 12 is stored.
The next run counts on from 5, and its batch 8, 12 is new, but has the IDs, keys and contents of the old one. If its other batches time out, the broker gets the very frames of this bug. We store them, since a double is better than a loss.

**Test.** `a_repeat_from_inside_a_sparse_batch_of_go_s_is_stored_only_once_more`.

# A worker that subscribed again to its share lost a batch, or ended the broker

**Symptom.** A worker left its share, joined it again, and acked an earlier job. The broker panicked, or 294 of 300 jobs reached nobody.

**Found by** an independent test of clients.

**Cause.** The new consumer was sent the same entries as the old one. The old offer's ack was counted against it, so it took the whole batch for finished. An offer that replaced another was also counted twice.

**Fix.** Each offer names the consumer that it came from, and its ack counts only there.

**Test.** `a_worker_that_leaves_its_share_and_returns_acks_only_what_it_has_taken`, `a_worker_may_pause_its_share_again_and_again`.

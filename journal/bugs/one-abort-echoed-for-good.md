# One abort echoed for good

**Found by** an independent test of [the rules for held messages](the-rules-for-held-messages-stalled-workers.md), with Java's stock client.

**How it showed.** An Exclusive worker gathered for 200 to 850 ms, and nacked after an abort. After one failure, up to half of its transactions conflicted until the run ended, in 9 of 10 workers.

**Cause.** Its client turns a nack into a late request for everything. That copied what the worker had gathered by then, which spoilt the next transaction and brought the next nack. The pause against that was called off by any commit in between.

**Fix.** Each refused ack of a second copy earns one pause at a later rewind, which ends at the next commit. If a second copy follows a pause that ran out, with no abort between, the next is twice as long. Each of 30 workers then aborted four times at most.

**Cost.** After such a conflict, an idle worker's redelivery is up to 0.8 s late.

**Test.** `the_nack_that_follows_a_second_copy_makes_no_copy_of_what_its_worker_has_gathered_since`.

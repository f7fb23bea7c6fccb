# A rewind that one partition refused had moved the others

**Found by** an independent review of the promises.

**How it showed.** An operator's reset of a partitioned topic or a feed failed, because one partition's messages had outlived their time to live. The other partitions replayed their messages all the same.

**Cause.** Each owner checked and moved in one step.

**Fix.** Every owner first finds the place and checks it, and moves nothing (`Verb::Reset`). Only if all agree are they moved, and then no limit refuses: what has expired in between is dropped and counted.
The second step can still fail if an owner is lost, or a consumer seeks just then. The error then says that others may have moved, and the request can be repeated.

**Cost.** A reset of several partitions searches twice. A broker of an earlier build does not know the check, so until all are upgraded such a reset is refused whole, and single partitions can be reset.

**Tests.** `a_rewind_that_one_partition_refuses_moves_none`, `a_resets_check_moves_nothing_and_no_limit_refuses_the_move_after_it`.

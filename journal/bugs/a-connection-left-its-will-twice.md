# One connection left its will twice

**Found by** the simulator, with seed 91276600001077 of `--devices`.

**Cause.** A connection won its session, but its broker stalled before it heard so. The home gave it up and published its will. The edge then repeated its `Connect`, was given a new ticket, and won the session again with the same will.

**Fix.** A home that renews an unused ticket counts on from it, and every other ticket is random. A connection with a will that is offered an unrelated ticket may have used its first, so it is closed unanswered, and its device calls again.
The home cannot tell by itself: it remembers no connection that has ended, and a stalled broker misjudges its connections' ages.

**Cost.** A device with a will must call again if its home changes owner in the middle of its `CONNECT`.

**Test.** `a_connection_that_may_have_had_its_session_does_not_apply_again_with_its_will`.

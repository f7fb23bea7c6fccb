# A member that woke from a pause said that it was ready

**Found by** a model tester, whose script trusted it and lost etcd's quorum.

**How it showed.** A member was removed while it was paused. For half a second after it woke, its `/ready` answered 200.

**Cause.** Readiness was the outcome of the last read through a quorum, however old that was.

**Fix.** Such a read is made every 3 s, and counts for 6 s from when it began.

**Cost.** A member whose reads take over 3 s is not ready meanwhile.

**Test.** `a_member_that_wakes_from_a_pause_is_not_ready_until_it_has_reached_a_quorum`.

# A starved thread missed a hang-up

**How it showed.** On a very busy machine, an admin request that had waited for etcd was once written after its caller had hung up.

**Cause.** The connection's thread only aborted the handler, which noted the hang-up on the admin API's own thread. If that thread was starved, it could take etcd's answer first.

**Fix.** A middleware on the connection's thread notes the hang-up.

**Test.** `a_hang_up_is_noted_although_the_handlers_thread_gets_no_turn`.

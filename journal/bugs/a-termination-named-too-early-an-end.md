# A termination named too early an end

**Found by** an independent test of the core. With a transaction open, `terminate` answered with the ID before that. Whoever drained the topic up to there missed the commit, and plain messages behind it.

**Cause.** It answered with the last message ID, which stops at the stable end.

**Fix.** It answers with the last entry that is not aborted. If that is an open transaction's and aborts, the topic ends earlier. The format `node-api` has the field `last_waiting`.

**Test.** `aTerminationNamesWhatWaitsBehindATransaction` in `tests/java/src/Admin.java`.

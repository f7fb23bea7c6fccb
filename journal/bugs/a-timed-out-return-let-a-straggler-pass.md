# A Go producer's return timed out, and a later send was stored ahead of a refused one

**Found by** the random producers of `pulsar/src/tests/stock_producers.rs`, when a new record changed what seed 92 does. No real client has shown it.

**Cause.** After a refused send, a Go producer may [return on its connection](attach-overtook-its-own-sends.md) if it resumes at that send. That return timed out, and the client closed it. The broker took the close for the producer's end, and forgot
where it had to resume. At the next attach, a send that had been queued before the refusal was stored first, and later once more.

**Fix.** The close of a producer that has yet to resume forgets nothing.

**Cost.** The next attach of such a producer may cost its client the connection.

**Test.** `a_straggler_does_not_pass_the_refused_send_after_a_return_has_timed_out`.

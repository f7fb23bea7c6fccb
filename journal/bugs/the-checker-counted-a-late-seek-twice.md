# The simulator's checker counts a late seek for the wrong subscribe

**Mended**, in the checker.

**How it showed.** Seed 24862900066365 at `e23c4ba` reports a break of promise 2: a Java reader gets 12:0 without 10:0. The seed passes at `0911244`.
No message is skipped. The trace shows that this reader received 10:0 at 3.945 s, acked it, and named it as its start when it reconnected.

**Cause.** The fault was the checker's.

1. At 2.183 s the reader seeks to 3:1. That request is held up, and the client gives up the connection.
2. At 3.186 s its subscribe from 3:1 arrives on a new connection.
3. At 3.868 s the seek arrives on the old one, and succeeds. The reader then gets everything from 3:1 to 10:0.
4. After a power cut it subscribes from 10:0. The broker rightly passes over that message, which the reader has taken.

The checker applies a successful seek to the next subscribe that arrives (`Career::resume` in `sim/src/check/attachment.rs`). Here that is the one of step 4, although the client's next was the one of step 2.
So it believes that the reader has sought to 10:0, and is owed that message.

Seed 42349700060830 with `--faults restore-metadata` has the same four steps. Both seeds fail at `0911244` once `fcd8eb36` alone is added.

It is no regression. The broker passes over the start only of a reader that it knows again, which it does by Java's high request IDs. The simulated client [has had those only since `fcd8eb36`](the-simulated-java-counted-from-zero.md).

**Fix.** `Career::note_seek` notes a seek only if it comes on the attachment of the consumer's latest subscribe. Both seeds then passed.

**Test.** The fix makes a check kinder, so `sim/tests/seeks.rs` shows that it still catches a broker which passes over a sought message: 119 of 300 seeds with
readers that seek all the time do, against 1 of 600 of the usual ones. The seed is not pinned, since any change of behaviour gives it another course.

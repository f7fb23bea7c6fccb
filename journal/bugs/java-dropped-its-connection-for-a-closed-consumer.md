# Java dropped its connection again and again while every disk was slow

This bug is open. It costs time, and loses nothing.

**How it showed.** In the promise check at `5b9db20`, with the seed 262260, every sync took 1.2 s for 45 s. Seven producers of one Java client waited for 34 to 45 s, and clients closed their connections to one broker every three to five seconds.

**Cause.** When an application closes a consumer or a producer that is reconnecting, Java sends the broker nothing. Once the attach is answered, by a success or by an error, it closes the whole connection
(`connectionOpened` in `ProducerImpl` and `ConsumerImpl`). All else on that connection must then attach again, which takes [up to four syncs](producers-waited-on-slow-disks.md). If the application closes any of those meanwhile, it all begins again. A producer whose attach is answered early does send, but the connection
is often gone before its receipt. With healthy disks an attach takes milliseconds, so a second close seldom falls within it.

In the record, a shard that moved began it. During the fault, Java closed 19 connections that served four topics or more. Each ended within a tenth of a second of the answer to an attach whose owner the application had closed: a consumer or
reader 15 times, matched by name, and a producer 4 times, matched by topic. So the cause was neither the keep-alive of 1 s nor the operation timeout of 5 s, and the case below uses the defaults of both.

It also shows with no fault, since every seek ends in a reconnection. Sixteen readers of one client sought ten times a second, and some were closed just after a seek, or after one that [a move had failed](question-crosses-a-move.md).
The others' seeks then raised "Disconnected from server". Each of 33 lost connections followed the close of a reader whose subscribe was unanswered.

**Why it is not fixed.** Two changes were tried and undone, and two more were weighed:

- *Refusing or ignoring that one attach.* Nothing on the wire tells the broker which one has been closed.
- *Answering an attach after a barrier, and not a commit.* With that, all eight producers of the case below still had no receipt after 35 s.
- *Answering a consumer's attach at once.* With that the case passed, in one run. But the commit is also what shows that the broker still owns the shard, and what makes a new subscription or a reader's place durable. So a deposed owner could accept an attach, and a crash could undo one. That would risk a wrong answer to spare a wait.
- *A second commit in flight.* It would at best halve the time in which a close does harm.

**What to do.** Give consumers, readers and producers that come and go a `PulsarClient` of their own, so that they share no connection with those that stay.

**Test.** `clients/java-closes-while-reconnecting` is expected to fail: none of its eight producers had a receipt after 35 s. Its control has the same disks and the same move, closes nothing, and passes.

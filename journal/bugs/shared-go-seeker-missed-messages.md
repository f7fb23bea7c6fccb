# A Shared consumer of Go's missed messages after a seek to an ID

This bug is open. One cause has been forced with the real client, and it is older than the latest changes to the pacing.

**How it showed.** `topics/go-seekers-through-faults` failed once at `928580e`, with a load of 100 to 250 on 32 cores: "shared-nacking got 1942 of 2000". That consumer has the default queue, has sought to an ID, and always nacks one message.
The case does not say which messages are missing, and the brokers logged nothing unusual.

**It was probably a loss.** The consumer got nothing new for 30 s, and no fault came in the last 27 s of those, so it was not merely slow. By the times in the logs, one more unload followed its last new message,
and that should have ended a stall. And 58 messages would fit the end of one batch of 70.

**What was run.** The case then passed five times each at `928580e` and at `c2a6fd2`. A copy of it had 100 or 150 such consumers, recorded what each got, and in most runs starved their client with goroutines that spin.

- With 400 messages and 100 consumers, nine runs at each commit missed nothing.
- With 2,000 messages and 150 consumers, one run at each commit without starving missed nothing, nor did one starved run at `c2a6fd2`.
- In one of two such starved runs at `928580e`, a consumer went from message 181 to 183 just after its broker was killed. It read to the end, through six more faults, and never got 182, which was in chunks. That is a loss.
- In those two runs, 50 and 145 other consumers got nothing new for 15 s, and had no gap. After each fault the nacked batch comes first, and in the traces that were read, a starved client did not get past it before the next fault.

**Cause.** Such a client [discards all that is before the first entry in its queue](go-discards-after-a-seek.md) when it reconnects, so the broker keeps that queue empty by counting permits.
A starved client [goes on reading the connection of a broker that has died](go-read-a-closed-connection.md). It queues an entry from there after its next attach, and grants permits for it on the new connection.
The new owner takes those for its own entry's, and from then on is one entry ahead. The next reconnection drops the rest of the entry in hand, and moves the client's start past it. When it comes again, the client discards and acks it.
That takes no nack, and nothing in it is particular to a Shared subscription. Individual acks do not help.

**Evidence.** `topics/go-seeker-of-a-closed-connection` holds the reading thread of release 0.21 with an interceptor across a kill, and later unloads the topic after 12 messages of a batch of 70. The consumer has the default queue.
It got 222 of 280 messages at `c2a6fd2`, `928580e` and `e23c4ba` alike, and all of them without the stall. With the default keep-alive interval, and an ack whose write fails, it lost as many at `c2a6fd2` and `e23c4ba`.
The case chooses the number 58. So it shows that this cause gives such a result, and not that the first failure had this cause: that run left no trace of its client.

**The latest changes to the pacing** (`ea55706a`, `fd835cf1`) are not needed for the loss, since `c2a6fd2` has neither. Nor was a way found in which they bring one about.

- The wait for a late doubling concerns only a queue of one.
- The padding after a nack is added to what the client owes, and no entry follows until all is granted. So its permits cannot stand in for the entry's. A real consumer nacked in a batch, rested there for over 20 s,
  was twice stopped for 3 s, and was then unloaded. It was sent no entry early, and got everything.
- A consumer that is sent away has one entry at most, unless its count was wrong already, and the close follows all else on the same connection.

That padding can be read late like any other frame, so it may give this race a few more chances. That was not measured.

**Attempts.** No fix was tried. A grant does not say which connection's messages it counts, and in the forced case each has just the size that the owner expects. The old thread may wake at any time, so no wait after an attach is long enough.
To wait for each entry's ack as well would stall an application that acks late.

**Tests.** `known_issue_gos_consumer_that_has_sought_gets_every_message_although_it_reads_a_closed_connection` shows it without a race, and `topics/go-seeker-of-a-closed-connection` with the real client.
`topics/go-seekers-through-faults` is unchanged and is not excused, so it can fail for this reason on an overloaded machine.

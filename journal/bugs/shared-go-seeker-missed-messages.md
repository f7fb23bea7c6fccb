# A Shared consumer of Go's missed messages after a seek to an ID

This bug is open, and its cause is not established.

**How it showed.** `topics/go-seekers-through-faults` failed once at `928580e`, with a load of 100 to 250 on 32 cores: "shared-nacking got 1942 of 2000". That consumer has the default queue, has sought to an ID, and always nacks one message.
The case does not say which messages are missing, and the brokers logged nothing unusual.

**It was probably a loss.** The consumer got nothing new for 30 s, and no fault came in the last 27 s of those, so it was not merely slow. By the times in the logs, one more unload followed its last new message,
and that should have ended a stall. And 58 messages would fit the end of one batch of 70.

**What was run.** The case then passed five times each at `928580e` and at `c2a6fd2`. A copy of it had 100 or 150 such consumers, recorded what each got, and in most runs starved their client with goroutines that spin.

- With 400 messages and 100 consumers, nine runs at each commit missed nothing.
- With 2,000 messages and 150 consumers, one run at each commit without starving missed nothing, nor did one starved run at `c2a6fd2`.
- In one of two such starved runs at `928580e`, a consumer went from message 181 to 183 just after its broker was killed. It read to the end, through six more faults, and never got 182, which was in chunks. That is a loss.
- In those two runs, 50 and 145 other consumers got nothing new for 15 s, and had no gap. After each fault the nacked batch comes first, and in the traces that were read, a starved client did not get past it before the next fault.

That is too little to tell whether [the latest changes to the pacing](go-discards-after-a-seek.md) (`ea55706a`, `fd835cf1`) make either more likely.

**The suspected cause.** Such a client discards all that is before the first entry which it finds in its queue when it reconnects, so the broker keeps that queue empty by counting permits.
A starved client [goes on reading the connection of a broker that has died](go-read-a-closed-connection.md). Padding or entries from there would be counted towards the new attach, so that a grant comes early and two entries are in the client at once.
The next reconnection then drops the rest of the first, and discards it when it comes again. This was read from the client's code, and has not been forced. It needs neither of those changes.

**Attempts.** No fix was tried. The two changes were kept, since each mends a fault that has a test, and nothing shows that undoing them would help.
The next step is to hold the client's reading thread with an interceptor across a kill, as `topics/go-reads-a-closed-connection` does, and then to unload in the middle of a batch.

**Test.** `topics/go-seekers-through-faults` is expected to fail by chance, but only for a single Shared consumer that nacks. Any other failure of it still counts.

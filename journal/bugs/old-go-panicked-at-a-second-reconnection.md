# An older Go consumer panicked at a second reconnection

**How it showed.** An application on release 0.17 with slow Shared consumers ended with "index out of range" in each run that moved its topics several times. Releases 0.19 and 0.21 ran on. The code of 0.18 is that of 0.17.

**Cause.** After a reconnection the client is sent again what it has acked but not yet told the broker. It filters those messages out, and queues an empty list for their entry. At the next reconnection it takes the
first message of the first list in its queue. Release 0.19 no longer queues an empty one. The entry that it discards after a seek to an ID leaves an empty list too, so the same panic was seen in a run of quick seeks.

**Why no broker can mend it.** The broker has not heard of that ack, so it must deliver the entry again, and it cannot keep a connection from breaking. To refuse these releases would stop every consumer of theirs
for a crash that loses nothing.

**Test.** `clients/old-go-consumer-through-two-moves` is expected to fail.

# A reader that starts again after a seek by time

**Verdict.** The Java client asks for it, Pulsar does the same, and we left it. **This was overturned**: other clients skip messages for the same
reason, and [a reader's place is now saved](bugs/reader-loses-its-place.md).

Under repeated moves of its topic, a reader twice began again from the first message after a seek by time. We suspected the broker, which
keeps a reader's place only in memory.

With the Java client 4.2.4: publish five messages, create a reader at `latest`, seek to a time after those five, disturb it, publish one
more, and read. One run of each:

| Between the seek and the new message | Ledgerline | Pulsar 4.2.4 |
|---|---|---|
| Nothing happens | the new one | the new one |
| The topic is unloaded | **the first of all** | **the first of all** |
| Only the socket is closed | **the first of all** | **the first of all** |
| The reader receives a message, and then the topic is unloaded | the new one | the new one |

So no move is needed. A reader says where it wants to start each time that it attaches. The answer to a seek carries no ID, so until
it has received a message the client has none to give. Nothing is skipped.

A broker could store the place and overrule the client. It would have to do so for as long as the topic stays quiet, and it cannot tell
that reader from a restarted application that has the same subscription name and really wants the first message. That would turn
repeats into skipped messages, which is worse. It was not built.

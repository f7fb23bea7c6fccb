# Go's reader misjudges the ID of a chunked message

**How it showed.** Readers of Java, Python and Go were started at each message of a topic with chunked ones. Only Go's went wrong, in two ways:

- A reader that starts after a chunked message gets that message. At `e6206ed` it was sent only the last chunk and dropped that, which was right for it, and lost the message for an inclusive reader.
- Once a reader has taken a topic's last message, `HasNext` stays true if that message is chunked. The usual loop then waits in `Next` until another message comes. This was so at `e6206ed` too.

**Cause.** The client gives the application such a message under the batch index -1, but has compared it with the reader's start under the index 0. It also turns a last ID's index of -1 into 0.
So the message lies after its own ID, and so does the topic's end.

**Why no broker can mend the start.** The subscribe does not say whether the reader is inclusive. The client treats the two kinds differently only for a delivery whose ID equals its start, and no
delivery has the index -1. So both get the message or neither does, and a second copy is better than a loss.

Nor can the two be told apart by a trial. The start's index is -1, and the client numbers every delivery from 0 itself, whatever the frame says. So no delivery at all is treated differently by the two kinds, and neither
are their acks or their permits. To join the chunks into one message does not help, since that too has the index 0. The fix that caused this therefore stays: before it, an inclusive reader lost the message.

**What was tried for `HasNext`.** The last ID was given the index -2, which the client keeps. The loop then ended. But a reader that started after that last ID got the message, and `HasNext` was false for an inclusive
reader that started at it. No index serves them all: the loop needs one of at most -1, and a start needs one of at least 0. `HasNext` and `GetLastMessageID` send the same command, and the client goes
by a remembered answer while that says yes. So the attempt would trade a wait for a second copy and a missed message, and it was undone.

**Tests.** `topics/go-reader-starts-after-chunks` and `topics/go-has-next-after-chunks` are expected to fail.

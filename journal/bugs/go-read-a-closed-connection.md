# Go's client read a connection that it had closed

**How it showed.** In [finding 25](../promise-check.md#the-check-at-ab76675), an Exclusive consumer got entry 182, then 623 to 633, and then everything again. A cumulative ack would have lost those between.

**Cause.** The client closes a connection from which it has handled nothing for two keep-alive intervals, also if its own reading thread is what has stalled. That close neither stops the thread nor takes
the consumers off the connection. The consumer empties its queue and subscribes elsewhere. The old thread then wakes, and queues what it still has in its buffers, ahead of the new connection's deliveries.

**Evidence.** The recorder had a keep-alive interval of 1 s, and was starved for five seconds. Its log shows two connections to the old owner closed as stale just then, and other closed connections whose frames were
still handled up to three seconds later. Exactly the ten messages of the application's channel came before the gap, so the queue had been emptied before the question was answered. Entry 623 came after that answer, so
not from an earlier attach on the same connection, and a new attach would have begun with the first unacked entry. The log does not say which connection this consumer had, so that link is an inference.
The move and the question are not needed: the test has neither, and fails at `e6206ed` too.

**A failed write does the same, without a long stall.** In [finding 37](../promise-check.md#the-check-at-f18268e) a broker was killed, and the client closed the connection when it could not write an ack. A reader then emptied its queue,
which dropped entry 36, and rightly asked to go on after 35. But it was given entry 37 of the old connection, 219 ms after that had arrived. [Asked once more](go-reader-drops-an-entry.md) where to go on, it named 37, and so never got 36.
Its client discards all that comes before the ID that it has named, so the broker cannot send 36 then. Not to ask again would leave this reader with only a wrong order, but would cost every reader that is behind an entry at each reconnection.
A cipher that changes nothing can hold a reader's thread up, and that shows two forms.

- **The application has not taken the late entries. That is mended.** They fill the queue that the refusal had emptied, so the reader names one of them. With release 0.17 it got message 52 in place of 10. From 0.20 it
  [subscribes once more](go-subscribed-twice.md), which put that right unless the entries came later still. A reader that has been sent nothing has no other cause to name a higher start, so the owner now refuses it for as long as its start rises
  (`check_drained`). With its queue empty again, it names what its application took. That costs such a reader one more round, and others nothing. Only the owner that has refused it knows its last start.
- **The application has taken one. That is open**, and is finding 37. The same fix was run against it, and the reader still got 50 in place of 10, since it names what it took however often it is asked.
  The client lowers its start only at its own seek, or to what its application has taken, and nothing before that start reaches the application. The refusal can be spared only where the owner knows that the named entry was taken, and that ack had gone to the dead broker.
  Nor can the owner fail the reader instead. One whose queue was empty, and which took both 36 and 37 late, has missed nothing and sends the same two subscribes, while its acks go to the closed connection.
  And an application that is told only "consumer closed" would make a new reader at its last ID, and so skip the same entry.

**Nothing mends it afterwards.** The messages were sent rightly, and are inside the client before anything goes wrong. No command reaches them, and the thread may wake at any later time, so no wait of the new owner is long enough.
To refuse the cumulative ack does not help either. The client remembers that ack, and drops every earlier message that comes again. Its next ack then covers them.

**What was tried.** So the only cure is that the client never holds an entry that a later one could overtake. The broker can do that, as it does [after a seek to an ID](go-discards-after-a-seek.md), and it was built for every Go consumer.
With an application that pauses, and a thread that stalls at the 51st message, the consumer then passed over nothing; without it, it got 50 before 15.

It was undone. Nothing shows beforehand which client will stall, so every Go consumer would get one entry for each round trip: 1,300 a second on one machine, and 50 across a network of 20 ms. Any whose topic is busier would fall behind
for good, until a time to live or a backlog limit dropped its messages, and each would log a warning for every entry. That is worse than a loss which takes a cumulative ack and a stall of a minute.
A queue of one, `ReceiverQueueSize: 1`, should do the same for an application that wants it, but that has not been run.

**Test.** `topics/go-reads-a-closed-connection`, which is expected to fail. An interceptor stands in for the stall. So is `topics/go-quick-reader-of-a-closed-connection`.
`gos_reader_is_asked_again_for_as_long_as_its_old_connection_fills_its_queue` shows the fix. So does `topics/go-slow-reader-of-a-closed-connection`, if its program is built with `-modfile producers/go-0.17.0.mod`.

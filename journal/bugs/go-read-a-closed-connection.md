# Go's client read a connection that it had closed

**How it showed.** In [finding 25](../promise-check.md#the-check-at-ab76675), an Exclusive consumer got entry 182, then 623 to 633, and then everything again. A cumulative ack would have lost those between.

**Cause.** The client closes a connection from which it has handled nothing for two keep-alive intervals, also if its own reading thread is what has stalled. That close neither stops the thread nor takes
the consumers off the connection. The consumer empties its queue and subscribes elsewhere. The old thread then wakes, and queues what it still has in its buffers, ahead of the new connection's deliveries.

**Evidence.** The recorder had a keep-alive interval of 1 s, and was starved for five seconds. Its log shows two connections to the old owner closed as stale just then, and other closed connections whose frames were
still handled up to three seconds later. Exactly the ten messages of the application's channel came before the gap, so the queue had been emptied before the question was answered. Entry 623 came after that answer, so
not from an earlier attach on the same connection, and a new attach would have begun with the first unacked entry. The log does not say which connection this consumer had, so that link is an inference.
The move and the question are not needed: the test has neither, and fails at `e6206ed` too.

**No fix is known.** The messages were sent rightly, and are inside the client before anything goes wrong. No command reaches them, and the thread may wake at any later time, so no wait of the new owner is long enough.
Only a broker that kept one unacked entry in flight would leave nothing to overtake. To refuse a cumulative ack beyond what the new attach was sent would only narrow the loss, since the new owner soon sends as far.

**Test.** `topics/go-reads-a-closed-connection`, which is expected to fail. An interceptor stands in for the stall.

# What a consumer's client decides alone

Three faults of stock clients were said to be beyond any broker. We checked each against the clients' sources. All three are open.

## Java's grouped cumulative ack succeeds before its receipt

With ack receipts on and acks grouped, `acknowledgeCumulativeAsync` succeeded while all storage nodes were paused. The client records the ack, finds that it equals the last one
recorded, which is itself, and returns a future that is complete. It has written nothing by then. The only thing in that branch that a broker sets is its protocol version, and under one
that is too old for receipts the future is complete too. The options that choose
it are not in the subscribe, so the broker cannot refuse them either. **No fix is possible.** The message may come again, but none is lost. Set `acknowledgmentGroupTime` to zero.
The case is `clients/java-cumulative-receipt`.

## An operator's rewind under cumulative acks

After a reset of its cursor, a Python consumer got none of the messages that it had acked cumulatively. The client remembers its highest cumulative ack, and discards every
delivery up to that ID. It forgets that only when the application itself seeks or closes, and not at a reconnection. Java's does the same. To get past it a broker would have to deliver
the messages under higher IDs, which breaks the promise that IDs name one message and rise. To refuse the rewind would refuse it also to those who restart their consumers
afterwards, and for whom it works. **No fix is possible.** The messages stay unacked until the next cumulative ack passes them. Stop the consumers before the rewind, or let them seek.
The case is `clients/rewind-under-cumulative-acks`.

Java's client alone has one more way to forget: the command that says that a topic has migrated to another cluster. But the consumer then makes every later lookup at the address in that command, for as long as
it lives. A broker does not know the client's service URL, and the brokers that it could name instead may all be replaced, after which the consumer would stall for good. That is worse than a restart after a rewind.

## Java's `receiveAsync` without a queue

A pending `receiveAsync` gets no permit after a reconnection, and waits for good. On the wire that consumer is one that wants no message. To send one anyway is not safe: a consumer
that uses `receive` drops what it did not ask for, and its next cumulative ack would lose that.

So an unload now spares a Java consumer that grants its permits singly and has one unspent (`an_unload_spares_javas_consumer_that_waits_without_a_queue`, and the case
`clients/java-zero-queue-async`). A move cannot. To give the old permit back instead was rejected: a consumer that uses `receive` grants it again by itself, and if that came late, the hang would
have become a loss. To carry permits across a crash, each would have to be stored before it is used,
and one that was spent on a message which never arrived would still be missing. Use `receive`, or a queue. The case is `clients/java-zero-queue-async-through-a-crash`.

We tried to lend one permit to a returning Java consumer that has granted none after some seconds. That case then passed. But an idle consumer that used `receive` dropped the message, and its cumulative ack lost it. So we also sent that message
again at the consumer's next permit. Then `receive` lost nothing, but an idle consumer that used `receiveAsync` got the message twice, since it asks for the next before its ack has left. The two send the same bytes until then. That would have traded a
stall for a repeat in consumers that were not even waiting, and was undone.

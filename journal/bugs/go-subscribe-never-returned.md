# Go's `Subscribe` never returned

**How it showed.** In [the promise check](../promise-check.md), as finding 9, two calls of `Subscribe` on a partitioned topic never returned, and their consumers sent nothing more.

**Cause.** The client subscribes to all partitions at once, and starts their dispatchers only when all have succeeded. A partition that loses its connection before then begins to reconnect, and waits for
its dispatcher to empty its queue. If another partition then fails, `Subscribe` closes the first, which waits for that reconnection. So the dispatcher is never started, and both wait for ever.

**No fix is possible.** It takes only that one partition is answered, and that the connections then break before another is. A broker cannot prevent either: partitions have different owners, and a network can
fail between two answers of one owner. From then on the client writes one lookup, and nothing else. Any answer but a failure leads to the wait. To fail it is no way out, since the same lookup is the first step of
every new producer and consumer, for which a failure is final.

Nothing is lost or held back, because such a consumer has granted no permits. Call `Subscribe` under a deadline of your own, and call it again.

**Two more forms** showed in [finding 44](../promise-check.md#the-checks-at-e23c4ba). An eviction starts the same reconnection as a lost connection does. And the client runs the same code in the background for the partitions that
a growth adds. It then [closes its old partitions](a-new-topics-subscribe-timed-out.md) and hangs at a new one, and the application's `Close` waits for it for ever. No test forces these two forms.

While it closes the old partitions, an `Ack` that waits for its receipt can hang too. The promise check saw that once, after a growth during an outage of etcd. The new partitions' consumers stayed attached,
and so held 440 messages of a Shared subscription until the process ended. The check has no excuse for this form.

**On feeds** it failed the promise check twice in one seed, 283428, and there the broker had its share. After a failure the client closes up to 1,024 partitions one after another, and hangs if any moves meanwhile.
Each close waited for a commit, so that took up to 18 s under faults, and both times the next fault came first. One of the two looked like a slow Key_Shared subscription: its other consumer had all the work, at one ack receipt for each 3 ms.

So a consumer that has sent nothing but permits is now closed at once. What is left is a fault that takes an answered partition while the others are still being asked for.
That is not rare. On a starved machine the client took seconds over a subscribe, and its own keep-alive closed connections. In the same seed all six of Go's consumers then hung.
The check excuses that from the wire, and only for messages that a last consumer then gets from the subscription.

**The stacks confirm it.** The scenario `moves` was run again with the two seeds in which subscribes had hung, 623344 and 627455, and Go's recorder wrote out its goroutines at the end. In the first run four calls of `Subscribe` were waiting in
`partitionConsumer.Close`, and 2,101 partitions were waiting in `clearReceiverQueue` for a dispatcher that had not been started. In the second there were three and 2,074. None of those calls was waiting for a broker.

**Could a broker avoid provoking it?** The hang needs one partition to fail. At a crash, those that were being asked for fail whatever the other brokers do. At a planned move, the failure is the old owner's refusal of a subscribe that has crossed the move.
That owner could answer with a success and send the consumer on, but the subscription would not exist yet, and one that starts at the latest would miss what is published meanwhile. So it would first have to have the next owner create it. That is not built, and would cover only planned moves.

**Test.** `topics/go-subscribe-never-returns` forces it, and is expected to fail.

# A planned move made Java skip messages

**How it showed.** While brokers were stopped cleanly, Failover consumers got message 80 before 79, and their cumulative acks then lost 79 for good. With
20 µs of work in an interceptor that was about 1,250 of 1.5 million messages. The brokers' own order had no gap.

**Cause.** Java's client reads messages on one thread, and sorts them into the consumer's queue on another. When it reconnects it empties that queue, but
not what the second thread has yet to sort. The old owner delivered up to the last moment and then named its successor, so the client reconnected at once.

**Fix.** Only time between the last delivery and the reconnection helps. A planned move now begins 400 ms after it is announced, and from the announcement
on the owner sends nothing to Java's consumers, unless they are Shared. It still takes their acks and answers their questions. It also no longer names its
successor to them, so they back off for 100 ms more, unless [they have acked all](../turns-at-a-clean-stop.md#no-backoff-for-a-consumer-that-has-acked-all). If the move does not happen, deliveries go on after 4 s. An unload leaves those consumers in quiet for 400 ms too, if
they have anything unacked. At first all this missed the older releases of the client, which announce only their number.

That was still a guess at how long a client takes. With four runnable threads for each core, `topics/order-through-restarts` failed in 2 of 13 runs. So the owner now waits for proof: a consumer that has acked all that it
was sent has also sorted it. Until then, and for at most 4 s after the last delivery, an unload does not evict it, and a move is put off. For that the owner writes a *hold* for that shard beside the planned moves, at once
and at each heartbeat, and no broker claims the shard for a planned move until three heartbeats after the latest.

The first form of that wait announced all the moves again, so one tenant's slow consumer put off every move in the cluster, and with them the deliveries to other tenants' consumers. It gave way if one write was 150 ms
late. It also left out clean stops, because the simulator demands that a broker which is leaving has handed over in 1.5 s, and one seed in 1,200 failed (49137700001196). A consumer that does not ack looks like one that has not
sorted, so no wait of 4 s fits that limit. The drill now allows 4 s more for a shard only if it has an ordered consumer of Java's, and only while its owner
goes on writing holds. Every other shard keeps the 1.5 s.

A consumer that acks seldom, or leaves one message in a thousand unacked, then stopped for 4.1 s at every unload and 5 s at every clean stop, against 0.14 and 1.2 s on Pulsar. So the 4 s are now waited only where a skip is
a loss. A Key_Shared consumer, and one that has acked and never cumulatively, gets just the 400 ms. If its client is further behind than that, the skipped messages come again out of their order.

**Rejected.** To ignore a cumulative ack beyond what the new owner has sent does not help: the client itself discards whatever comes again below its last
cumulative ack. To delay the close after the shard is lost would refuse acks and questions for that time.

**After a crash.** Only the client's backoff of 100 ms and the takeover lay between the last delivery and the reconnection. So a client that was 2.5 s behind skipped a message in 3 runs of 3, and on Pulsar, which fails
over later, in none. The client empties its queue only after a lookup has succeeded, so the new owner now holds that lookup until 4 s after its claim (`topics/java-sorts-slowly-at-a-crash`).

- *Who is held.* A durable Exclusive or Failover subscription saves the host of its Java consumer, and how that acks. It is at risk if it has acked cumulatively or not yet at all, and has two messages unacked.
  To hold only after a cumulative ack would miss a consumer that crashes before its first checkpoint, as the one in that case does. To hold all of Java's would cost every individual acker 4 s, for nothing.
- *Who else pays.* A lookup names no subscription, so Java's other producers and consumers of that topic on that host wait too. For 4 s after any takeover, other brokers redirect Java's lookups to the owner,
  which answers once it has loaded the shard. That is one more round trip, on the connection that the client needs anyway.
- *Who is not covered.* A client that looks topics up by HTTP, or whose connection breaks while its broker lives.

**What is left.** The race is the client's. One whose sorting thread is over 4 s behind at a crash, or over 100 ms at a lost connection, can still skip messages, and no broker can tell: what it sends is
what a client that has processed them all would send. With individual acks the skipped messages come again. The case `topics/java-sorts-too-slowly` forces it.

A reader gets those messages twice instead, since it names the last one that had been sorted (`topics/java-reader-sorts-too-slowly`). A broker cannot pass over them, because a reader that had never received them says the same.

At a planned move the same goes for a client that is over 4 s behind, or whose broker is too starved to put the move off in time.

**Why no broker can close it.** Call the queue of the sorting thread S, and the consumer's queue Q. This is argued from release 4.2.4.

1. *The harm is done before a broker hears of it.* `connectionOpened` empties Q, and then writes the subscribe. S goes on filling Q without any input. So if both hold a message at that moment, the application can take
   a later message first, and ack it cumulatively, before the subscribe has left the machine. Until then a broker has seen only a connect and a lookup, and neither passes through S. It can delay them, but cannot learn for how long.
2. *So S and Q must never both hold a message*, since a crash can come at any time. A broker would have to send each message only when it knows that the application has taken the last, and so would have to
   split batches. It learns that from an ack, which an application may put off until it has more messages, or from permits, which come only for half a queue at a time. Either way an ordinary consumer would stop for good.
3. *The loss cannot be repaired afterwards.* Take two runs in which 1 and 2 are sent, the broker dies, and a cumulative ack of 2 reaches the next owner. In one the application had taken both before the crash. In the other 1 was
   dropped from Q. The client writes the same bytes in both: its epoch rises only at a nack or an ack timeout, its count of permits begins anew, and a message from an old connection earns none. In the first run message 1 is
   acked and must never come again, and in the second it must. Whatever a broker does is wrong in one of them.
4. *Even to err towards a repeat is no cure.* The client discards all that is not above its last cumulative ack, and forgets that only at a seek of its own, or
   [at a price that is too high](what-consumers-decide-alone.md#an-operators-rewind-under-cumulative-acks). So 1 would have to come under another message's ID, after every crash and to every such consumer.

One command does make a round trip through S: a delivery with an epoch below zero is discarded there, and earns a permit. It could prove that S is empty before a planned move. But permits come by the half queue, so it takes over
a thousand forged messages for each consumer, each of which the client logs. It is of no use after a crash. Keep slow work out of interceptors and the callbacks of `receiveAsync`, which run on that thread, or ack individually.

**Cost.** A clean stop and a balancer's move take 400 ms longer. Deliveries to those consumers pause from the announcement until their shard has moved,
which is 0.5 to 3.5 s. [Each shard now has its own turn](../turns-at-a-clean-stop.md), and moves as soon as they have acked. Publishes do not pause. An unload may be answered up to 4 s before it evicts them. While one such consumer is slow to ack, its shard's move,
and so a clean stop, takes up to 4.5 s more, and the other such consumers on that shard wait too. A hold is a move to nobody, which an older build ignores.

**Test.** `java_is_left_in_quiet_before_a_move_and_backs_off_after_it_unless_it_has_no_order_or_has_acked_all`,
`deliveries_to_java_stop_when_a_move_is_announced_and_go_on_if_it_never_happens`, `the_target_of_a_move_gives_the_owner_notice`,
`an_unload_leaves_java_in_quiet_before_it_evicts`, `an_unload_waits_for_javas_acks_but_not_for_ever`, `a_move_is_put_off_until_java_has_acked_what_it_was_sent_but_not_for_ever`,
`a_hold_puts_off_the_move_of_its_own_shard_and_of_no_other`, the tests in `fuzz/src/crashes.rs`, `topics/java-sorts-slowly-at-a-stop`, `topics/java-sorts-slowly-at-an-unload`.

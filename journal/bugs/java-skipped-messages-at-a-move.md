# A planned move made Java skip messages

**How it showed.** While brokers were stopped cleanly, Failover consumers got message 80 before 79, and their cumulative acks then lost 79 for good. With
20 µs of work in an interceptor that was about 1,250 of 1.5 million messages. The brokers' own order had no gap.

**Cause.** Java's client reads messages on one thread, and sorts them into the consumer's queue on another. When it reconnects it empties that queue, but
not what the second thread has yet to sort. The old owner delivered up to the last moment and then named its successor, so the client reconnected at once.

**Fix.** Only time between the last delivery and the reconnection helps. A planned move now begins 400 ms after it is announced, and from the announcement
on the owner sends nothing to Java's consumers, unless they are Shared. It still takes their acks and answers their questions. It also no longer names its
successor to them, so they back off for 100 ms more. If the move does not happen, deliveries go on after 4 s. An unload leaves those consumers in quiet for 400 ms too, if
they have anything unacked. At first all this missed the older releases of the client, which announce only their number.

**Rejected.** To ignore a cumulative ack beyond what the new owner has sent does not help: the client itself discards whatever comes again below its last
cumulative ack. To delay the close after the shard is lost would refuse acks and questions for that time.

**What is left.** The race is the client's. After a crash or a lost connection, only its own backoff of 100 ms and the takeover lie between the last delivery and
the reconnection. A client whose sorting thread is further behind than that can still skip messages, and no broker can tell: what it sends is
what a client that has processed them all would send. With individual acks the skipped messages come again. The case `topics/java-sorts-too-slowly` forces it.

A planned move is only narrowed too. With about four runnable threads for each core, `topics/order-through-restarts` failed in 2 of 13 runs, each time in a JVM's very first batches. In
the run that was timed, the client was still sorting a batch over half a second after the quiet had begun. An owner could hold each eviction back until its consumer has acked all that it was sent, for some
seconds at most. That would protect consumers that ack promptly, and has not been tried.

**Why no broker can close it.** A second reading of the client looked for a way, and found none.

- The client empties its queue before it writes its subscribe, and the late messages then join that queue without any further input. So the order is lost before a broker hears of the consumer.
- It sorts every delivery through the same thread, so nothing that is sent again can overtake them.
- It discards a late message only if its own epoch has risen, which takes a nack or an ack timeout. No command of a broker raises it.
- By the time that the dropped messages come again, the application may have acked a later one cumulatively. The client then discards them, under any ID that keeps their order.
- To send one entry at a time, and wait for its ack, would stop every application that acks only now and then. A batch would still be many messages.
- That leaves time. A broker could hold Java's lookups after a takeover, but a lookup does not say whether it is a producer's, so every failover would stall publishes for longer. Nor
  is any wait enough, since that thread also runs interceptors and the callbacks of `receiveAsync`. Keep slow work out of those, or ack individually.

**Cost.** A clean stop and a balancer's move take 400 ms longer. Deliveries to those consumers pause from the announcement until their shard has moved,
which is 0.5 to 3.5 s. Publishes do not pause. An unload may be answered up to 400 ms before it evicts them.

**Test.** `java_is_left_in_quiet_before_a_move_and_backs_off_after_it_unless_it_has_no_order`,
`deliveries_to_java_stop_when_a_move_is_announced_and_go_on_if_it_never_happens`, `the_target_of_a_move_gives_the_owner_notice`,
`an_unload_leaves_java_in_quiet_before_it_evicts`.

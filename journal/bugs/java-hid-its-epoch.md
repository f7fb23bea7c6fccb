# A Java consumer went deaf after a failover

**How it showed.** Of 200 Failover consumers that nacked now and then, up to 8 stopped for good in six kills. They stayed connected.

**Cause.** A nack raises the client's epoch, and it discards deliveries that carry an older one. If that happens while its subscribe is unanswered, it never tells
the broker. All that it is then sent carries the epoch of the subscribe.

**Fix.** The client names its epoch when it subscribes, so the broker has it do that again. A Java consumer is doubted if it may be reconnecting, until it acks
a new entry or asks for a redelivery. If it holds entries and acks none for two minutes, it is evicted, but only once for one epoch.
A subscription's first consumer is not doubted, nor one that follows a seek or an orderly close.

The first form of this evicted a consumer in the middle of its deliveries, which is [what makes Java skip messages](java-skipped-messages-at-a-move.md). So it now gets
the same 400 ms of quiet as before an unload. It also evicted a consumer that was busy with one long job, whose standby then did that job too. A client gives back the permits of
what it discards, so a consumer that has none left is now spared. Releases of Java's client that announce only their number are doubted too.

The wait was 10 s at first. That evicted a sound consumer which acks only at checkpoints, and gave it all that was unacked a third time (`topics/java-checkpoints`). Pulsar evicts neither kind, and
leaves the deaf one deaf for good. So the deaf one now pays: it stalls for two minutes instead of 10 to 15 s.

**Rejected.** Deliveries without an epoch would cure it at once. But then what is on its way at a nack is not discarded, comes before the nacked messages, and lets a cumulative
ack lose them. No epoch that the broker could choose is both high enough for the client's unknown one, and too low for the next.

**What is left.** The consumer of a pattern, or of a topic whose partitions grow, keeps an epoch of its own. The consumer of a topic that it adds after a nack or an ack
timeout starts at zero, and stays behind for good, so all its messages are discarded. Subscribing again does not help, and nothing on the wire tells it from a slow
consumer. To drop the epoch for every slow consumer would risk the loss above. To send only the oldest unacked entry without one is safe, but brings one entry for each timeout. A
broker could learn the higher epoch from the pattern's other consumers, but those are mostly on other brokers.
`known_issue_a_java_pattern_consumer_reads_a_topic_that_it_finds_after_a_redelivery` shows it.

One trace does reach the wire, by the code of release 4.2.4: a message that the pattern's consumer discards earns its permit twice, unless it has a listener. A consumer that grants more than it was sent is therefore deaf, and a broker could raise the epoch by one,
send again, and repeat that until it stops. This has not been built. Permits come by the half queue, so a topic with fewer than 250 messages shows nothing, unless the broker forges deliveries that the client discards, to
every slow consumer. And the topic's own consumer would then let pass what is on its way at a nack, since the epoch would be above its own, which is the loss above.

A run with that release bore the trace out. For 600 messages, a deaf consumer granted 2,000 permits and a healthy one 1,500, and both had subscribed with `force_topic_creation` off, which marks a pattern's consumers. But it is too coarse
to find the epoch by. Each try needs 250 messages sent again, the epoch may be thousands behind, and permits that are left over from one try count against the next. A try that had succeeded would then be repeated, which doubles
its messages and leaves the epoch too high. To send a consumer that is known to be deaf one entry for each ack, without an epoch, would be safe. But it too begins only behind 250 messages, and never with a listener, and it would bring
ten entries a second at the client's default pace of acks. So the stall stays.

**Two attempts that were undone.** Both knew a pattern's consumers by `force_topic_creation`, and with both the case `clients/new-topic-after-timeout` passed. But each harmed a healthy consumer of release 4.2.4, without any fault.

- *Sending all again without an epoch, once such a consumer has held entries for 10 s and never acked.* A consumer that was only slow to ack got its messages twice. To send only the oldest entry would double that one, in each of its topics.
- *Never sending such a consumer an epoch.* A consumer that acked cumulatively, and asked for a redelivery 26 times, lost 4,118 of 20,000 messages. With epochs it lost one, when it read on 50 ms after each request, which its client carries out on
  another thread, and none when it waited 500 ms.

**After a seek.** The client completes a seek just before it subscribes again, so a redelivery that the application asks for at once can fall into the gap. That made 4 of 600 random sequences deaf, and it was the same at `e6206ed`.
Such a consumer is not doubted, because an application that replays often acks late or never, and would get its messages twice with no fault at all. To make every consumer subscribe twice after a seek would close the gap,
but Java [drops its connection](java-dropped-its-connection-for-a-closed-consumer.md) if it is closed meanwhile. Neither was built.
`known_issue_a_java_consumer_that_asks_for_a_redelivery_just_after_its_seek_gets_its_messages` shows it.

**Cost.** A deaf consumer waits up to 15 s. A healthy one that has permits to spare, and is that slow over its first ack after a reconnection or a takeover, gets its unacked messages once more.

**Test.** `a_java_consumer_that_returns_and_acks_nothing_is_asked_for_its_epoch_once`, `a_java_consumer_that_returns_is_cleared_by_the_ack_of_a_new_message`,
`a_doubted_consumer_is_left_in_quiet_before_it_is_evicted`, `a_consumer_that_keeps_its_permits_is_busy_and_not_deaf`.

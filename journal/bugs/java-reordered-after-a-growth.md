# Java's consumer got a partition's messages out of order after its topic had grown

**This is open.** Every message arrives. But a cumulative ack of the later message covers the earlier one, which is lost if the application stops between the two.

**How it showed.** In [finding 42](../promise-check.md#the-checks-at-c2a6fd2), two Failover consumers of Java 4.2.4, each with a queue of ten, got one message late, by one place and by five. Neither had sought.
The wire shows each partition's entries in order, once, on one attach. Their first subscribes had waited for a minute at a broker that they could not reach, and the topic had grown meanwhile.

A consumer of a pattern needs no fault and no unusual setting. After a growth, 35 to 53 of 20,000 messages of an old partition came after a later one, and about 200 with a queue of ten.
None did if the topic had grown before the subscribe, or if a consumer that named the topic had subscribed before it grew.

**Cause, by reading.** The client moves each partition's messages to a common queue in a loop, and [two loops for one partition take turns in no fixed order](faults-of-readers-that-seek-or-resume.md).
Whenever it has subscribed to a topic or to a single partition, it starts a loop for every partition of that topic that it has. A consumer of a pattern subscribes to each new partition singly, so each adds a loop to all the others.
A consumer that names its topic starts loops only for the new partitions. But if its first subscribe is still under way, the end of that starts theirs again. The extra loops last as long as the consumer.

**An attempt that failed.** The order of what a broker sends does not matter, and one message for each ack would not help with a batch. A loop ends only when its partition's consumer is closed, or during the application's own seek.
The one thing that makes the client close a partition and open it again is a word to its topic watcher that the partition is gone and is new. That word was put into the update queue of release 4.2.4 itself, where the watcher puts
a broker's, while 20,000 messages were flowing through a topic that had grown. The swaps ended: none in the last 12,000 messages, against 17 without it. But the closed consumer's messages stay in the common queue, and their acks fail
until the new one is there.

| Subscription | Application | Messages twice | Messages lost | Acks that failed |
|---|---|---|---|---|
| Durable | Keeps up | 49 | 0 | 49 |
| Durable | Is behind | 1,460 | 0 | 77 |
| Not durable | Keeps up | 0 | 295 | 16 |
| Not durable | Is behind | 0 | 2,460 | 156 |

A watcher names neither its subscription nor that one's type, and the partitions have other owners, so the broker that speaks to it can neither spare the consumers that would lose messages nor bring the others to rest first.
Every growth would double or lose messages for every consumer of a pattern, also for Shared ones, which have no order to keep. That is worse than the swaps, so it was not built into the broker.
Nor would it cover a growth that the client learns from a list of topics, or one during its first subscribe.

**Test.** `topics/java-pattern-keeps-its-order-after-a-growth` is expected to fail, by chance. It failed in three of three runs, and its control passed.

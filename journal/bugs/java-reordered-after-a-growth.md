# Java's consumer got a partition's messages out of order after its topic had grown

**This is open.** Every message arrives. But a cumulative ack of the later message covers the earlier one, which is lost if the application stops between the two.

**How it showed.** In [finding 42](../promise-check.md#the-checks-at-c2a6fd2), two Failover consumers of Java 4.2.4, each with a queue of ten, got one message late, by one place and by five. Neither had sought.
The wire shows each partition's entries in order, once, on one attach. Their first subscribes had waited for a minute at a broker that they could not reach, and the topic had grown meanwhile.

A consumer of a pattern needs no fault and no unusual setting. After a growth, 35 to 53 of 20,000 messages of an old partition came after a later one, and about 200 with a queue of ten.
None did if the topic had grown before the subscribe, or if a consumer that named the topic had subscribed before it grew.

**Cause, by reading.** The client moves each partition's messages to a common queue in a loop, and [two loops for one partition take turns in no fixed order](faults-of-readers-that-seek-or-resume.md).
Whenever it has subscribed to a topic or to a single partition, it starts a loop for every partition of that topic that it has. A consumer of a pattern subscribes to each new partition singly, so each adds a loop to all the others.
A consumer that names its topic starts loops only for the new partitions. But if its first subscribe is still under way, the end of that starts theirs again. The extra loops last as long as the consumer.

**What might mend it.** The order of what a broker sends does not matter, and one message for each ack would not help with a batch. But a broker could tell Java's topic watcher that the old partitions are gone, and then that all are new.
The client would close them and subscribe to the whole topic, with one loop for each. Its unacked messages would come again, and a subscription that is not durable would lose its place.
That would not cover a growth that the client learns from a list of topics, or one during its first subscribe. It has not been tried.

**Test.** `topics/java-pattern-keeps-its-order-after-a-growth` is expected to fail, by chance. It failed in three of three runs, and its control passed.

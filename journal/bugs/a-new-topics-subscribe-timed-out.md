# A consumer stayed without messages after a subscribe of its own had timed out

**This is open, and no broker can mend it.** Nothing is lost: the messages wait in the subscription, or in the topic if the subscription begins at the earliest.

**How it showed.** A consumer found a new partition, or a new topic of its pattern, during an outage that outlasted its operation timeout. Its application was told nothing.

**Cause.** Each client subscribes in the background, and mishandles the failure.

- Java's raises its count of partitions first, and so never tries again. The partitions that it found together stay paused. A pattern consumer does try again, unless a periodic check
  was queued at the failure. Its queue of updates then stops for good.
  Nor does it try again if it had got as far as making that topic's consumer. It keeps the failed one in its list, and so takes the topic for subscribed.
- Python's lists the topic, or counts the partition, before it subscribes, and so never tries again.
- Go's closes the consumers of all its old partitions, and keeps using them. It never repeats a first subscribe, so it needs no outage: in the promise check, the new partition moved between its lookup and its subscribe.

**What was weighed.**

- *To refuse in time, with an error that is retried.* Brokers do, after 20 s. But each client gives up a first subscribe once its timeout has passed, however often it was told to try again.
- *To answer with success before the timeout, and to evict the consumer afterwards*, since a reconnection is tried for ever. A broker does not know the timeout, and one that is paused or dead answers
  nothing. Nor can it tell this subscribe from an application's own, to which success promises that the subscription exists and will keep what is published.
- *To leave the topic out of one listing*, so that it is found anew. Python's client keeps a topic in its list unless it can unsubscribe from it, which it cannot here. And no broker knows
  whose subscribe has failed, while a healthy consumer that is told of a missing topic may delete its subscription.

**What to do.** Create the consumer anew after such an outage, or give its client an operation timeout that outlasts one.

**Tests.** The cases `clients/new-partition-times-out`, `clients/python-new-topic-times-out` and `clients/go-new-partition-times-out` are expected to fail.

# A dead broker in the service URL stopped a feed's consumer from subscribing

**This is open, and no broker can mend it.** Nothing is lost.

**How it showed.** The example began to use a feed, on two brokers with 1,024 shards. It kills one of them and then restarts its consumer, which failed in Python and Go.

**Cause.** A client looks each partition up at the URL's next address, and waits twice as long after each refusal. With one of two brokers dead, half of each round is refused.
So some of 1,024 lookups fail nine times running, which takes the 30 s that the client allows. Those calls reach no broker.

One run with Python's client, and 1,024 partitions:

| The URL names | Subscribing to a feed | To a partitioned topic | A running consumer has 90% of a feed again | All of it |
|---|---|---|---|---|
| A live broker | 0.3 s | 0.5 s | 1.2 s | 1.2 s |
| Four brokers, one dead | 6.3 s | 6.2 s | 1.1 s | 1.9 s |
| Two brokers, one dead | times out | times out | 1.2 s | 25 s |

**Remedy.** Give clients one address that leads to live brokers, as the example now does for its consumer. Or give a small cluster few shards. `feeds/dead-broker-in-the-url` keeps the failure.

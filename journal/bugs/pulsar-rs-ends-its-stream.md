# pulsar-rs ends a consumer's stream when one reconnection fails

**How it showed.** In the promise check, consumers and readers of pulsar-rs 6.9.1 found their streams ended when a broker was killed: 21 times in two minutes of faults.
Those that subscribed again got every message, so nothing is lost. But a fault is meant to cost a stock client only time (D25).

**Cause.** The client knows one host. When a consumer's connection breaks, it looks the topic up there, and if it cannot connect within its retries, it ends the
task that feeds the stream. Its default retries last about 40 s, and [the advised ones](../../docs/develop/clients.md#settings-that-make-failover-fast) under a second.

**Why no broker can mend it.** The decision is made while no broker has a connection to the client, and the protocol has no command that gives a client
more hosts or more retries. A name or a load balancer that reaches any live broker makes it rare, but an outage of all brokers still ends every stream.

A reader acks each message as it gives it out. If it still has a queue, it therefore reports "cannot send message to the consumer engine: the channel is closed" instead.

**Test.** `clients/rust-consumer-outlives-an-outage` is expected to fail. `clients/rust-reader-is-told-of-an-outage` shows the reader's error, and that a new reader misses nothing.

It once also ended the stream in `clients/rust-reader-with-a-queue-through-a-crash`, on a busy machine, and that case crashed. It now reports that it has not reached the state that it judges.

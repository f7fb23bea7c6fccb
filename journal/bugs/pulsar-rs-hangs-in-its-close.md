# pulsar-rs hangs in a consumer's close while its queue is full

**Found by** the promise check's `mixed`, with seed 281598. An Exclusive consumer of pulsar-rs 6.9.1 called `close` just after its topic had moved, and that call had not returned three minutes later. Nothing was lost: the last consumer got the 1,850 messages that it lacked.

**Cause.** One task of the client puts messages into a queue of 1,000, sends the acks, and tells `close` which connection to use. It asks for more messages when half of its permits are used, however full the queue is.
So under a backlog the task waits for room in the queue, while the application waits for the task. In that run the consumer had been sent 1,416 messages on its new connection and had taken one. Neither its ack nor its close was ever transmitted.

**Why no broker can mend it.** The broker sends what the client has asked for, and never hears of the close. It takes no fault either: a backlog of 3,000 messages is enough.

**Test.** `clients/rust-consumer-closes-with-a-backlog` is expected to fail. The promise check excuses a subscription that is left behind in this way only if this was its only consumer, the wire shows more untaken messages than the queue holds, and no close was transmitted.

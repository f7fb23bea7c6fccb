# A question or a seek failed when its topic moved

**How it showed.** `has_message_available`, a request for the last ID or a seek failed with `ConsumerNotFound`, with every client, when a broker was stopped
cleanly or a topic was unloaded. Opening a Java table view then hung. A reader of pulsar-rs got again what it had acked before it heard of an unload.

**Cause.** These requests name only a consumer's id. The broker forgot what that stood for as soon as it had sent the consumer away, and did not know
yet while its attach waited. Only Go's client repeats such a request.

**Fix.** A lane remembers who such a consumer is, for two minutes and at its namespace's expense (`shared/relayed_requests.rs`). The request becomes an *errand*. It waits
with the attach, or is carried out here if the topic still is, or is passed to the next owner as an operator's request would be (`lane/src/relayed_requests.rs`). So
the answer still follows a barrier of the true owner. A seek that comes when a move has been announced waits for that move, and its consumer is sent
away only once the next owner has carried it out. Any other seek first passes a barrier, so one that reaches a deposed owner has evicted nobody yet, and is passed on in the same way. So is one that is still searching for its time.
Go's client does not reconnect while it waits for a seek, so its seek is passed on even if it has crossed the eviction.

**Cost.** A new question and answer between brokers. A broker that stops may wait 3 s more for them. A seek takes one more round trip to storage, and before a planned move it waits for up to 5 s.

**What is left.** When a connection breaks, the client fails its own pending requests, and no broker can reach it. A seek also still fails if a takeover
interrupts it once it has moved the cursor, if it is [one of several of Java's](java-dropped-messages-during-its-seek.md), or if a consumer other than Go's has already been sent to another broker. Passing that on was rejected: the Java and C++ clients empty their queues when a seek succeeds, so an answer that came on
the old connection after the first deliveries on the new one would make them skip those. An error is safer. No wait closes that gap, since a seek can leave its client
just before any eviction arrives there. To pass it on safely, the next owner would have to send nothing until the old one has answered, pinged the client and heard
its pong. That takes a second exchange between the brokers, and has not been built.

Nor would it be safe. The old broker may die or pause before that exchange, with its answer still on the way, and the client says nothing to the next owner when it empties its queue: Java's and C++'s
send neither a subscribe nor a permit for it. So the next owner cannot tell a client that has heard the answer from one that has yet to. It must either wait for ever, or go on after some time and risk that the
late answer wipes out its first deliveries, which a cumulative ack then loses. An error that the application can repeat is the lesser fault.

Java's readers that sought ten times a second met this with no fault at all. Each such error came within milliseconds of a move by which the balancer evened out the load, and only on the partition that moved.

**An attempt that was undone.** We held an exclusive consumer's eviction until its seek was durable, and passed the seek on if a takeover came first. But the old owner's
write may have taken effect, so the cursor could move twice, with an operator's reset or another consumer's acks in between. An owner that had been paused also passed such a seek on ten minutes later. An error is the lesser fault.

**Tests.** `fuzz/src/crossings.rs`. Java's `checkLog` is strict again. The case `security/relayed-question` passes one on under TLS and tokens.
`topics/question-on-a-broken-connection` is expected to fail.

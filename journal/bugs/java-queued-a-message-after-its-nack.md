# Java queues one old message after it has asked for redelivery

**Found by** an independent test of the core. A busy Exclusive consumer asked for redelivery once in 100 messages. Its next message was often hundreds ahead, and its cumulative acks covered 14,000 of 100,000 that it had not seen.

**Cause.** The client's (4.2.4). `executeNotifyCallback` checks a message's epoch and then takes the queue's lock. A request for redelivery in between raises the epoch and clears the queue, and that message becomes its first.

**Why the server cannot mend it.** The message was rightly sent before the request. The ack names no epoch and comes after the client has gathered it, by when the replay has passed that message, so it has the bytes and the timing of a true one.
Nor would it help to ignore it: the client itself discards whatever lies below its last cumulative ack.

**Test.** The case `topics/java-nacks-as-it-queues`, which is expected to fail.

# Gathered acks outlived an operator's reset

**Found** by an independent test of feeds, with Java's default settings. It needs no feed and no fault.

**How it showed.** A consumer acked 500 messages, and an operator at once reset its subscription. 13 of 18 replays lacked from 1 to 69 of them.

**Cause.** The client keeps its gathered acks over the reconnection, drops those messages when they come again, and then sends the acks. They counted, since the messages had been sent since the seek. Only a consumer that had sought by itself was left in quiet first.

**Fix.** After another's seek, a consumer of Java's or Go's that returns is sent nothing for 150 ms, also by a later owner. Its old acks then name entries that have not been sent, and are ignored. One that asks for a receipt in that time is refused.

**What is left.** A group time above 150 ms outlasts that. Such an ack is the same as one of the replay.

**Test.** `an_operators_reset_voids_the_acks_that_java_has_gathered`.

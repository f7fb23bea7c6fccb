# Four faults inside Python's and C++'s client, which no broker can avoid

Three showed when ordinary applications were run through moves, crashes and broken connections, and one in the client's own tests.

## A dead letter was garbled

**How it showed.** A Python consumer with a dead-letter policy went through a move. One of its dead letters then held other bytes than its message, and the message itself was acked.

**Cause.** The client's dead letter does not own its payload, but points into the message. The consumer lets go of that message when a subscribe is answered, as at each reconnection. If the letter has yet to be written then, or must be resent, it is read
from memory that has been freed. The process may also crash.

**Why no broker can mend it.** A crash makes the consumer subscribe again, so all that a broker can do beforehand is to put off its answer. Take two runs. In one the consumer has no letter under way. In the other it
has, and the letter's producer cannot reach its own broker for a while. The subscribe names no dead-letter policy, and the consumer gives a message up without a word, so every broker sees the same in both. A wait that ends is too short
for some run of the second kind, and one that does not end stops the first consumer for good.

Nor can the letter be caught afterwards. The client computes the checksum as it writes, so the letter is well formed, and the ack of the message is like any other. A broker could fetch the message that the letter's properties
name, and refuse a letter that differs. But an application may pass a letter on with those properties and other contents, which looks the same and must be stored, and an encrypted message cannot be compared at all.

**What to do.** Publish dead letters from the application, with the message's `redelivery_count`. The message is still in its topic unless retention has deleted it, and the letter's property `ORIGIN_MESSAGE_ID` names it.

**Test.** `clients/python-dead-letter-through-a-crash` is expected to fail.

## A batch's dead letters were published twice

**How it showed.** On a busy machine, C++'s `testSendDLQTriggerByAckTimeOutAndNeAck` now and then found one dead letter too many.

**Cause.** The client publishes a dead letter for every message of a batch whenever it gives that batch up, and stops doing so only when a letter has been acknowledged. That test nacks some messages of a batch
and lets others time out about 100 ms later. If the first letter takes longer than that, with the creation of its producer and its topic, all are published again. Two nacks do the same.

**Why no broker can mend it.** The second letters have sequence IDs of their own, so they are new messages. Only a receipt before the letter is durable would come in time.
They do name the same message in `ORIGIN_MESSAGE_ID`. But so does the letter for a message that fails again after a seek, and so do two letters that an application passes on with their properties. Those are meant, and differ
from the first in nothing else either, so a broker that dropped the one kind would lose the other.

**Test.** `clients/python-dead-letters-of-a-batch` is expected to fail.

## A reader of several partitions ended its process

**How it showed.** Python 3.4, 3.6 and 3.13 each aborted with "Promise already satisfied".

**Cause.** `has_message_available` and `seek` ask every partition, and report each failure to a caller that takes only one answer. The second failure throws, and on the client's own thread that ends the process.

**Why no broker can mend it.** The client fails every request of a connection that breaks, and every seek of a partition that is reconnecting, by itself.

**What to do.** Use one reader for each partition.

**Test.** `topics/python-asks-partitions-through-a-crash` is expected to fail.

## An unsubscribe from several partitions ended its process

**How it showed.** Python 3.13 crashed once, in a run with TLS and faults on an overloaded machine. The faulting address was in the loop by which a consumer of several topics unsubscribes from each. It needs neither TLS nor a fault.

**Cause.** The client sends each request, and only then says what is to be done with the answer. If the last answer has come in between, the calling thread deals with it at once, and so clears the table that it is still walking through.

**Why no broker can mend it.** A late answer makes that rarer. But the thread may be held up for any time, and sends nothing when it goes on.

**What to do.** Close the consumer, and delete the subscription through the admin API.

**Test.** `topics/python-unsubscribes-partitions` is expected to fail, by chance.

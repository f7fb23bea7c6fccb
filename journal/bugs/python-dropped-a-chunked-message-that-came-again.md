# Python dropped a chunked message that came again after a break

**Symptom.** A Python consumer or reader had been sent the first chunks of a message when its broker died, or its topic moved. It never saw the
message. A reader went on to the next one, and a cumulative ack lost it for good.

**Cause.** The client for C++, on which Python's and Node's are built, keeps an unfinished message's chunks through a reconnection. It takes the
first chunk, when that comes again, for one that is out of turn, and drops both the part and the rest.

**Fix.** These clients get each delivery of a chunked message under a uuid of its own, which applications never see. The old part expires by
itself, and the client's ack of its chunks does no harm.

**What was weighed.** A made-up chunk before each message would also clear the client's part, but the client logs an error for each.

**Cost.** Each chunk is copied for such a consumer, and its checksum is computed twice. Damage to the original still shows in the copy.

**Tests.** `python_gets_each_delivery_of_a_message_under_a_uuid_of_its_own`, and the cases `clients/*-chunks-through-breaks`.

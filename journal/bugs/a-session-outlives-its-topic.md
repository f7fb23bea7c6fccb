# A device is not told that its topic was deleted

**Open.**

**Symptom.** An operator deletes a topic while a truck that has subscribed there is away. The truck is told that its session is present, so it does not subscribe again, and gets nothing. One that is connected is sent away with the reason.

**Found by** reading the code, after an independent test of devices had reported a false "session present".

**Cause.** A home does not know at which topics its session has filters, and a topic also forgets idle guests that have none.

**Rejected.** To say that the session is absent makes the device forget its packet IDs, which its other topics may hold, so they would drop new messages. To end the session deletes its queues in those.

**Test.** The case `devices/returns-to-a-deleted-topic`, which is expected to fail.

# A device never got past a large batch

**Symptom.** A truck whose link broke after every 70 messages got the first 70 of a batch of 200, again and again.

**Found by** reading the code, in an independent test of devices.

**Cause.** A batch was acked only as a whole.

**Fix.** When a run ends, the finished part is acked, and the next run passes over it.

**Test.** The case `devices/breaks-within-a-batch`.

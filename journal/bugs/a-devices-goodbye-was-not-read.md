# A device's goodbye was not read

**Symptom.** Of 20 trucks that disconnected without waiting for their answers, 9 left a will and lost their last message.

**Found by** an independent test of devices.

**Cause.** An answer to the closed socket reset it, and the connection was dropped with its frames unread.

**Fix.** Only a read ends a device's connection. A failed write discards the output.

**Test.** The case `devices/goodbye-before-a-reset`.

# One large message to many devices stopped all their publishing

**Symptom.** After 4 MB to 150 trucks no publish was acknowledged, even after a restart. A broker held 1,144 MiB of a budget of 256.

**Found by** an independent test of devices.

**Cause.** Deliveries were unbounded, and filled the account for which publishes waited. The acks that would have freed it were behind those publishes.

**Fix.** Deliveries have an account of their own, and wait for room in it. An edge frees a message when it has written it, and not at its ack. A run that holds much for 30 s without progress is begun again.

**Test.** `a_broadcast_stays_within_its_memory_and_holds_up_no_publish`.

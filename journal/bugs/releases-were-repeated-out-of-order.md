# Releases were repeated out of order

**Symptom.** Paho hands a message on at its `PUBREL`, and after a reconnection gave out order 1,893 before 1,781.

**Found by** an independent test of devices.

**Cause.** Releases were repeated in the order of their numbers, which wrap, and begin anew in each run.

**Fix.** A guest keeps the order of its receipts, and a snapshot saves them in that order.

**Test.** `releases_are_repeated_in_the_order_of_their_receipts`.

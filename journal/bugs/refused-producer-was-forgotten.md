# A producer was forgotten while it was still asking to return

**Symptom.** A producer was refused for six hours, because its namespace was overdrawn. Once it was let in, its resends were stored twice.

**Cause.** A name's absence was counted from its last producer, and its fingerprints aged regardless. An attach that was refused counted for nothing.

**Fix.** Any attach under a name starts its absence anew, whatever the answer. Fingerprints do not expire while their name has been absent for less than
a reconnection takes.

**Cost.** A client that keeps asking keeps its name and its fingerprints in memory. They do not grow.

**Test.** `a_producer_that_keeps_asking_for_room_is_not_forgotten_meanwhile`.

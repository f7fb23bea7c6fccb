# A named producer of pulsar-rs has its resends stored twice

**Symptom.** The connection of a pulsar-rs producer with a chosen name broke while twenty receipts were on their way. The twenty were stored twice.

**Cause.** That client gives a resend a new publish time, so its bytes differ.

**Narrowed.** With Pulsar's deduplication on, [such resends are recognised](clients-own-numbers-were-dropped.md) by their ID and content, and a
later run no longer loses its messages to the rule. Under a generated name they always were.

**Why not by default.** Take a second run of the program, which starts after the first was killed and sends the same twenty contents, as a
heartbeat would. It counts from zero, and so do its producer's ID and its requests' IDs on the new connection. Its publish times are new. The client
sends no epoch, keeps its own name whatever it is told, and closes its old producer only on the old connection. So its frames are those of the
resend, and they must be stored. One of the two runs must go wrong, and without a policy that asks otherwise we double and do not lose.

**Considered.** A first send with an ID above zero shows a reconnection, but not whose. Two instances that take turns under one name, or a new run
whose first sends timed out, would lose messages to it.

**Test.** The case `producers/named_pulsar_rs_resends`, which is expected to fail.

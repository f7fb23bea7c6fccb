# The producer that devices share stayed too long

**Symptom.** New devices published to a busy topic long after its schema was enforced. A device that only subscribed kept an exclusive producer out for 95 s.

**Found by** an independent test of clients.

**Cause.** Both rules are judged at an attach. That producer also makes a new topic, and was closed only after 90 idle seconds.

**Fix.** It is closed at once if it has only made the topic. Under an enforced schema, it is closed within 5 s of a new connection's first message, and must attach again. That delays messages by about 0.1 s.

**Test.** The cases `devices/schema-is-enforced-later` and `devices/subscriber-makes-the-topic`.

# A named producer of pulsar-rs had its resends stored twice

**Symptom.** The connection of a pulsar-rs producer with a chosen name broke while twenty receipts were on their way. The twenty were stored twice.

**Cause.** That client gives a resend a new publish time, so its bytes differ. To leave the time out is safe under a generated name. Under a chosen one, a second
run of the program counts from zero, and may send the same contents, as a heartbeat would. With Pulsar's deduplication on we
[left it out all the same](clients-own-numbers-were-dropped.md), and such a run could lose its first messages.

**A proof that was wrong.** We argued that the second run's frames are those of the resend: the client sends no epoch, keeps its own name whatever it is told, and
begins its other IDs anew. That overlooked one thing that it does take from the broker. It puts the schema version from the answer to its attach into every new message,
without looking at it, and a resend keeps the version that it had.

**Fix.** Such a producer is told a version with a random *token* behind it, a new one at each attach (`message/src/token.rs`). Before a message is stored, the token is
moved to field 2,046 of its metadata, which clients pass over, so consumers get the true version. A message with a token is fingerprinted without its publish time. No
other run has that token, and no producer of this client repeats a sequence ID, so only a resend matches. A takeover finds the token in the entry.

**Rejected.** A first send with an ID above zero shows a reconnection, but not whose. Two instances that take turns under one name, or a new run
whose first sends timed out, would lose messages to it.

**Cost.** Each entry of such a producer is copied once more, gets a new checksum, and grows by 11 bytes. A producer that moves to an older broker in the middle of an
upgrade has its resends stored with the token still in their version, which a consumer that looks schemas up cannot resolve.

**What remains.** An application may set a message's schema version itself, unless it batches. That message has no token, and the old argument holds for it.

**Tests.** `a_named_producer_of_pulsar_rs_has_its_resends_stored_once_and_its_next_run_s_equal_messages_too`, `a_consumer_gets_the_version_of_a_schema_without_the_token`, the
cases `producers/named-pulsar-rs-resends`, `producers/named-pulsar-rs-resends-through-a-crash` and `producers/named-pulsar-rs-is-read-by-all`, and for what remains
`known_issue_a_resend_of_pulsar_rs_with_its_application_s_own_schema_version_is_stored_once`.

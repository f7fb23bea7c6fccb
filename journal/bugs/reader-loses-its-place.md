# A reader lost its place when it reconnected

**How it showed.** After a broker was killed, 3 to 8 of 8 Python readers that had opened at the latest message, or had sought to a time, missed an
acknowledged message. Java's began again at the first message after a seek to a time. A reader of pulsar-rs missed 998 of 3,000 messages after an
unload. `ledgerline consume --latest` skipped too. A reader that was behind the retention went from message 99 to 1000 after a takeover.

**Cause.** A reader's place was only in its broker's memory, and the reader was trusted to name it again. But the protocol tells a client no place
until it has had a message, and pulsar-rs always repeats its first subscribe. A new owner also knew of no reader, and trimmed at its first flush.

**Fix.** The state ledger has a place for each reader (`places.rs`, `operations/readers.rs`), which is durable before its attach or its seek is
answered. A reader that asks for the same start again goes on from there. Retention waits two minutes for one that is away.

No client says that it is returning, so a place belongs to the token's subject, the two names and the consumer's id together. Its reader must
also come on the same connection, or with a somewhat higher request id than before, which an application that restarts does not. pulsar-rs
counts requests by connection, so it is put forward only if the client has drawn one of its two names at random.

**What the first fix got wrong.** It [took a Go application that had restarted for its last run](a-go-restart-was-taken-for-a-return.md).
Names such as `sub_myReader` passed for ones that pulsar-rs had drawn, so a restart skipped what the last run had read. They now count as chosen, as do 1.5% of
the drawn ones. The consumer's name is drawn too and now counts, so a reader that has chosen only its subscription's name no longer begins again after a takeover.

A place ends when its reader closes, or after six hours. It is charged to the namespace, and [is never given up for another](a-newcomer-took-a-readers-place.md).

**Cost.** A new record in the state ledger, of about 30 bytes. A reader's attach waits for a commit instead of a barrier. A reader that moves on
writes its place every five seconds, and pulsar-rs's as often as a durable consumer.

**What cannot be told apart.** An application on pulsar-rs that restarts under two chosen names sends the very bytes of a reader that reconnects.
One wants the start that it names and the other its place, so both get whichever is earlier.
That also hits about 1.5% of the readers that choose only their own name, since any drawn name could have been chosen. Two ways out were weighed, and not taken.
A stricter test of what looks like a word would only make it rarer, and would make a restart under an odd name skip messages. A reader that has answered an eviction
was alive just then, but if it is restarted before it attaches, as in a rolling upgrade of both sides, it would skip all that its last run had queued.
`known_issue_pulsar_rs_keeps_its_place_although_its_names_look_chosen` shows the repeat.

[pulsar-rs also repeated its queue](pulsar-rs-got-its-queue-twice.md).

**Tests.** `pulsar/src/tests/places.rs` and the case `topics/go-reader-restarts`.
The simulator used to demand the gap, and now holds a reader of the latest to its first attach.

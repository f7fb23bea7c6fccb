# Consumers lost chunked messages, because chunks were delivered one by one

**Symptom.** Each of these lost a message for good, or held it back, and most needed no fault.

- A consumer's permits ended inside a message. Clients ack a part that stays incomplete for a minute or two.
- A Key_Shared consumer joined, and was to get the later chunks once the old consumer had acked the first, which waited for them.
- A reader reconnected, and asked to resume just before the last chunk of the next message.
- A consumer acked cumulatively a small message that lay between two chunks, and restarted.
- Python's nack, and Java's ack timeout on a partitioned topic, name only the last chunk. Nothing came again that could be used.
- A producer died in mid-message, and its successor used the same number. Python's consumer dropped the new message.

**Cause.** Dispatch treated each chunk as a message, but for keeping those of a Shared subscription with one consumer.

**Fix.** A chunked message has its place at its last chunk (`subscription/dispatcher/send_chunks.rs`). Earlier chunks count as acked once they are passed. When
the last is sent, they all go with it, in a row, and may overdraw the consumer's permits as a batch does. If their places are not remembered, as
after a takeover, a seek or a nack, they are searched for backwards. So it does not matter how producers interleave, an unfinished message is
never shown, and a client's ack of a part does no harm. The retention keeps a message's first chunks until its last is acked
(`topic/uploads.rs`). It waits ten minutes for the next chunk of an unfinished message, whose send then fails.

Java's client throws away a chunk whose id is not above its last cumulative ack, and it may have acked a message that lies between the chunks.
So if there is such a message, Java's Exclusive and Failover consumers get the earlier chunks under an id that stands in for the message's own.
A seek to that id leads to the message, and an ack of it counts for nothing. Readers get the message's own id instead.

**What was weighed.** Sending chunks in the topic's order and overdrawing permits until the message ends still leaves a client with a part for
as long as an upload takes. With interleaved producers the overdraft has no end, and clients keep only ten parts at a time.

**Cost.** A consumer that is behind has most chunks read twice from storage, and three times if they must be searched for. A last chunk whose
predecessors are missing, as an older build or a replicator may have stored it, costs a search back to the start of the topic, and is then
skipped. The state ledger has a new record, `Crossings`.
pulsar-rs, which cannot put chunks together, sees those of
complete messages only, and only its ack of the last one counts.

**Still open.** A stand-in is higher than the topic's last id, so a Java reader that starts at one, inclusively, may be told that nothing is
available, although it can read. The only lower id that the client would not throw away is the message's own, and with that its ack of a
dropped part would lose the message. Nor can that reader be told the stand-in as the last id: its client remembers the answer, and would say for ever that
more is available. To deliver before answering does not help, since the client looks at its queue only before it asks.

**Tests.** `crates/core/pulsar/src/tests/chunks.rs`. The simulator demands that a last chunk comes right behind all the others, that only the
first chunk needs a permit and each pays one, and that the retention keeps them. Its Java consumers drop what the real ones drop.

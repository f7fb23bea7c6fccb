# Go took an earlier chunk's receipt for that of the last

**Symptom.** Go's client reported a chunked message as stored, although its last chunk never reached the broker.

**Cause.** All of a message's chunks have one sequence number, and a receipt says no more than that. Go's client lets each chunk time out by
itself. Once the first had, each late receipt was credited to the next chunk, and the second of three completed the message.

**Fix.** Go's producers get the receipts of a message's chunks together, once the last is stored. However they are credited then, the answer
is true.

The first fix let them go early in three cases, each of which kept the bug. Now none does:

- Beyond 1,024 chunks, receipts are held for as long as the namespace has room for their fingerprints. After that the producer is sent away, and tries again.
- A producer that is paused for its unread receipts is sent away without these, and resends the chunks.
- A producer that repeats its attach in mid-message loses its connection. On the same one it would write those chunks again, and they would be stored twice.

**Cost.** Such a producer keeps all of a message's chunks until the last is stored, and resends them all after a break or a pause. In an overdrawn namespace,
a message of very many chunks may have to wait until there is room. The lost connection interrupts the client's other producers and consumers.

**Tests.** `go_gets_no_receipt_for_a_chunk_until_the_last_is_stored`, the three `go_gets_no_early_receipt_*`, and the case `producers/go_chunk_takes_a_late_receipt`.

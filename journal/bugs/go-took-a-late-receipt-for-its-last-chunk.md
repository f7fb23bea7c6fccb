# Go took an earlier chunk's receipt for that of the last

**Symptom.** Go's client reported a chunked message as stored, although its last chunk never reached the broker.

**Cause.** All of a message's chunks have one sequence number, and a receipt says no more than that. Go's client lets each chunk time out by
itself. Once the first had, each late receipt was credited to the next chunk, and the second of three completed the message.

**Fix.** Go's producers get the receipts of a message's chunks together, once the last is stored. However they are credited then, the answer
is true.

**Cost.** Such a producer keeps all of a message's chunks until then, and resends them all after a break. Receipts are not held beyond 1,024
chunks, which is more than the client allows by default, nor while the producer is paused for having too many that it has not read. They are also let
go when a producer repeats its attach in mid-message. Without that, the random model of stock producers had those chunks stored twice.

**Tests.** `go_gets_no_receipt_for_a_chunk_until_the_last_is_stored`, and the case `producers/go_chunk_takes_a_late_receipt`.
`known_issue_go_gets_no_early_receipt_for_a_message_of_over_1024_chunks` shows what is left.

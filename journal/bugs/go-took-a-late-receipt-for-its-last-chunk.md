# Go took an earlier chunk's receipt for that of the last

**Symptom.** Go's client reported a chunked message as stored, although its last chunk never reached the broker.

**Cause.** All of a message's chunks have one sequence number, and a receipt says no more than that. Go's client lets each chunk time out by
itself. Once the first had, each late receipt was credited to the next chunk, and the second of three completed the message.

**Fix.** Go's producers get the receipts of a message's chunks together, once the last is stored. However they are credited then, the answer
is true.

The first fix let them go early in three cases, each of which kept the bug. Now none does:

- Beyond 1,024 chunks, receipts are held for as long as the namespace has room for their fingerprints. After that the producer is sent away, and tries again.
- A producer that is paused for its unread receipts is sent away without these, and resends the chunks.
- A producer that repeats its attach in mid-message writes those chunks again. They are [watched for](attach-overtook-its-own-sends.md) like its other copies, and dropped.

**A livelock that this caused.** At first that producer lost its connection instead, with its attach unanswered. But that is just what makes the client attach twice
on the next connection, so one producer with a backlog of chunks went round for as long as it had one. With a stock client, it lost 19 connections in the ten seconds after the last fault.

**Cost.** Such a producer keeps all of a message's chunks until the last is stored, and resends them all after a break or a pause. In an overdrawn namespace,
a message of very many chunks may have to wait until there is room. If the rest of a message had not been
written when the attach was repeated, the connection is closed once, behind the answer.

**Tests.** `go_gets_no_receipt_for_a_chunk_until_the_last_is_stored`, the three `go_gets_no_early_receipt_*`,
`an_attach_that_go_repeats_in_mid_message_is_answered_and_its_chunks_are_stored_once`, and the cases `producers/go-chunk-takes-a-late-receipt` and `producers/go-repeats-its-attach-among-chunks`.

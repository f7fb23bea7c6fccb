# Go's ack was read with a guessed count of messages

**Found** by independent tests of the upgrade, and of transactions on compacted topics, with Go's stock client.

**How it showed.** A worker acked one message of a batch of format 2 in a transaction, just after a takeover, and the commit took the other nine too. On a table whose log had gone, no ack in a transaction was ever accepted, and a plain ack covered an aborted message.

**Cause.** Go's ack does not name its batch's size, so the broker asks `Sizes::messages_at`. That believed any sum with as many messages as entries, although a guess is one, and so are early chunks beside batches. Outside the log it answered zero.

**Fix.** It answers only what is certain: a sum knows whether each of its entries was seen to be single. A subscription counts the messages of the table's rows that it sends to such a client. Where the count is unknown the ack is refused, and the redelivery makes it known.

**Tests.** `no_count_of_messages_is_guessed`, `go_can_ack_a_tables_message_in_a_transaction` and `gos_plain_ack_spares_an_aborted_message_of_a_tables_batch`.

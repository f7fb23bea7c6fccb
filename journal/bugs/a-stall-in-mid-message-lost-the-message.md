# A stall between two chunks lost their message

**Symptom.** A consumer had been sent a message's first chunk when the broker's next read stalled for over a minute, while the connection stayed.
The client dropped its part. It dropped the other chunks too, and went on to the next message. A reader, or a cumulative ack, so lost it for good.

**Cause.** A message's chunks are sent in a row, but each is read only when its turn comes, since a message may be as large as 1 GiB.

**Fix.** A message that has been under way for 45 s, and has just been held up for ten, begins again at its first chunk.

Java's readers get the chunks of an interleaved message under its own id, so their ack of a dropped part named the message itself. A reader's
ack of that kind is now ignored until all of the message has been sent.

**A bug of that fix.** After 45 to 60 s the client still has its part. Go's client 0.17 drops the whole message when the first chunk comes again, and in 0.21 the
first part's timer drops the second. A cumulative ack then loses it. So a message begins again under a new uuid, except for Java. Releases for Go
before 0.21 get a new one with every delivery, as C++ does, since they trip in the same way after a reconnection. Both follow from the clients' code.

**Cost.** Those chunks are sent twice. A message begins again three times at most, so that it gets through however slow the reads are.
A client that always needs longer for a message than it keeps a part still drops it, as it would with any broker.

**Tests.** `a_message_begins_again_under_a_new_uuid`, `older_releases_for_go_get_each_delivery_under_a_uuid_of_its_own`,
`a_message_begins_again_if_its_client_may_have_dropped_the_first_chunks`, `a_message_gets_through_however_slow_every_read_is` and
`a_java_readers_ack_of_chunks_that_it_has_dropped_counts_for_nothing`. The case `clients/python-stall-in-mid-message` shows it with a stock client.

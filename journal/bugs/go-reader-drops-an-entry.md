# Go's reader dropped an entry when it reconnected

**How it showed.** A reader that was behind read 99 of 100 messages after an unload. Once, a reader that subscribed twice in a row on one
connection was given entry 51 where 35 was due.

**Cause.** The client holds one entry apart from its queue. It drops both when it reconnects, asks to go on at the queue's first entry, and discards
whatever comes before that. In the second form, deliveries of the first attach were still on their way when it emptied its queue.

**Fix.** A returning reader is turned away once. Its queue is then empty, so it names the last message that its application took. If that is
none, it would repeat the wrong ID. So at each attach it gets one entry at a time until an ack shows that its application has taken one
(`quirks/first_deliveries.rs`). That also leaves nothing on the way when two attaches follow each other.

At first a reader stalled for good if it could not decrypt its first entry, which it gives back and never acks. Giving an entry back now ends the single
deliveries, so such a reader goes on after its client's minute of delay.

**Cost.** Each attach of a Go reader waits for one or two of the client's acks, at 100 ms each, and a reconnection takes one more round.

**Tests.** `gos_reader_is_asked_twice_where_it_goes_on`, `gos_reader_gets_one_entry_at_a_time_until_its_application_has_taken_one`,
`gos_reader_gets_past_a_first_entry_that_it_cannot_decrypt`.

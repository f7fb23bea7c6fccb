# A reader of pulsar-rs lost its place when its broker stopped

**How it showed.** A reader that had begun at the latest message, and had a backlog, skipped 998 of 3,000 messages when its broker was stopped cleanly. One that had begun at the earliest read its topic again.

**Cause.** Its queue was full, so the client found its connection closed before it came to the broker's eviction, and reconnected. It came to the eviction later, and obeyed it on the new connection: it closed
its consumer, and subscribed again. The new owner took that close for the reader's end, and forgot its place.

**Fix.** After a close by pulsar-rs the place is kept for two minutes. It is given only to a reader on the same connection, or with a name that its client has drawn. An application that closes
a reader with chosen names and restarts therefore begins where it asks to, as before.

At first the reader was always put at that place. So an application that set `with_consumer_id` and both names, closed its reader and made another, went on behind the first one's acks without any fault.
Now a reader with chosen names is never put beyond the start that it asks for once it has closed. To forget the place of one that has never reconnected was tried, and loses messages:
the client also closes and subscribes again when a request times out.

**Cost.** Retention waits two minutes for such a reader that has closed. If it is made anew at the latest, with the same ID and names, it also gets what the old one had left. What it had queued comes again, [as after a crash](pulsar-rs-got-its-queue-twice.md).

**Tests.** `pulsar_rs_keeps_its_place_when_it_closes_and_subscribes_again`, `a_reader_of_pulsar_rs_that_is_made_anew_begins_at_its_start`, and the case `clients/rust-reader-at-latest-through-a-stop`.

# Each new owner refused Go's reader once more

**How it showed.** In the promise check, three Go readers got nothing for about four minutes, of which the last 100 s had no fault. Nothing was lost.

**Cause.** A returning Go reader is [refused once](go-reader-drops-an-entry.md), so that it names its true place. The owner noted that only in memory. If the topic
moves before the reader asks again, the next owner refuses it too. Every refusal doubles the client's backoff, up to a minute, and so makes another move in between more likely. One reader was refused by
four owners in a row.

**Fix.** The refusal is saved with the reader's place (`was_refused` in `places.rs`). It does not wait for that, since a note that is lost costs only one more refusal. The next attach withdraws the note, and is
answered only once that is durable, or the reconnection after it would skip an entry. A seek also empties the reader's queue, but that is not saved: if the owner dies, the reader may never hear that it has sought.

**Cost.** One more byte in a reader's place, and up to two more commits at each reconnection of a Go reader.

**Tests.** `gos_reader_is_asked_only_twice_although_its_topic_moves_in_between` and `gos_reader_is_asked_twice_by_the_next_owner_if_it_may_not_have_heard_of_its_seek`.

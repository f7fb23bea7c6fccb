# Each new owner refused Go's reader once more

**This is open, and no fix has been tried.**

**How it showed.** In the promise check, three Go readers got nothing for about four minutes, of which the last 100 s had no fault. Nothing was lost.

**Cause.** A returning Go reader is [refused once](go-reader-drops-an-entry.md), so that it names its true place. The owner notes that only in memory (`is_drained` in `topic/places.rs`). If the topic
moves before the reader asks again, the next owner refuses it too. Every refusal doubles the client's backoff, up to a minute, and so makes another move in between more likely. One reader was refused by
four owners in a row.

**What to try.** Save the note with the place, and refuse only once it is saved. It must be withdrawn, durably, before the reader is sent anything again, or the next reconnection would skip an entry.

**Test.** `known_issue_gos_reader_is_asked_only_twice_although_its_topic_moves_in_between` is expected to fail.

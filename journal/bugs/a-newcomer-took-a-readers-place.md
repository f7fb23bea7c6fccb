# A newcomer took the place of a reader that was reconnecting

**How it showed.** In simulations with four readers on each topic and brokers that are short of memory, a reader of the latest skipped acknowledged messages after it had been away for four seconds.

**Cause.** When a namespace had no room for another [place](reader-loses-its-place.md), a new reader or bookmark took that of the topic's reader with the longest absence, however short that was.
After a takeover all readers are absent, and that is also when memory is short. Besides, such a namespace kept a place for only two minutes, and a reader that was refused for want of memory counted as absent.

**The first fix** spared only the places that had been empty for under two minutes. A reader that stayed away for longer while its namespace was out of memory still skipped messages, as did one
whose topic 10,000 others had left without closing.

**Fix.** No place is given up for want of room, just as no producer's name is. Only a close, or six hours without an attempt to attach, ends one. No broker can tell a reader that is away from one that has died, so
with finite memory somebody must wait instead. That is a reader that has no place yet. Places may take only half of the memory for topics and their clients (`Budgets::admit_place`), so dead readers alone shut out
no producer and no durable consumer, unless a takeover doubles a full share of them. A bookmark, or a seek that needs a place, is refused only once that half is overdrawn, which takes a takeover or ill will.

**Rejected, by reasoning.** A summary of constant size could stand for the places that are pushed out. But once it is full, every new reader of the latest is taken for one of them, and gets hours of old messages.
To refuse newcomers at 10,000 places for each topic would shut out an application that leaves one reader unclosed every two seconds.

**Cost.** By default a namespace has room for about a quarter of a million places on each thread. If it leaves over ten readers a second unclosed there, for six hours, its new readers wait until the oldest places end.
All of them may now be on one topic, whose housekeeping and snapshot each visit them in one turn. With all 251,657 on one topic, a test build on a busy machine took 40 to 215 ms for each housekeeping, and 0.44 s for a takeover. A namespace that is out of memory no longer regains any from its places after two minutes. While it is overdrawn, a new subscription at the latest of a topic that has grown waits for its bookmarks. No format changes.

In a trial with real processes, one topic was given 251,657 places. Another namespace's publishes on that thread took at most 0.17 s, its readers were admitted, and a takeover took 0.45 s and kept a waiting reader's place.

**Tests.** `a_namespace_without_memory_gives_no_newcomer_the_place_of_a_reader_that_reconnects` and the five after it, in `pulsar/src/tests/places.rs`.

# A newcomer took the place of a reader that was reconnecting

**How it showed.** In simulations with four readers on each topic and brokers that are short of memory, a reader of the latest skipped acknowledged messages after it had been away for four seconds.

**Cause.** When a namespace had no room for another [place](reader-loses-its-place.md), a new reader or bookmark took that of the topic's reader with the longest absence, however short that was.
After a takeover all readers are absent, and that is also when memory is short. Besides, such a namespace keeps a place for only two minutes, and a reader that was refused for want of memory counted as absent.

**Fix.** The lack of memory no longer costs a place that has been empty for under two minutes (`Places::make_room`). The places are still bounded, because readers and bookmarks are refused once the namespace is
overdrawn. A reader's attempt to attach ends its absence, even if it is refused.

**Cost.** While a namespace is overdrawn, a new subscription at the latest of a topic that has grown waits for its bookmarks. Readers that keep asking keep their places' memory.

**What remains.** A reader that does not ask for two minutes still loses its place in such a namespace. No broker can tell it from one that has died. Memory is finite, so the only other way is to
refuse every producer and consumer of the namespace for six hours on behalf of dead readers, which an application that restarts in a loop would bring about. A topic also keeps at most 10,000 places.

**Tests.** `a_namespace_without_memory_gives_no_newcomer_the_place_of_a_reader_that_reconnects` and the three after it, in `pulsar/src/tests/places.rs`.

# A time to live lets retention pass an attached reader

**This is open.** A review of the promises found that promise 2 had been narrowed by it, with neither a proof nor an attempt.

**How it shows.** A topic retains nothing that is acked, and has a time to live. A reader that is slower than that misses messages, and gets the next without an error. An evicting backlog limit does the same.

**Cause.** It is by design: those limits bound what a stopped reader can pin, as they do for a subscription. The drop is counted.

**Nothing has been tried.** To wait would let one reader fill the disks. It could be refused instead, as [a view](a-view-missed-a-deletion.md) is.

**Test.** `terms/reader-outlasts-a-time-to-live` is expected to fail.

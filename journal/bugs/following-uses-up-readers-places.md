# `migrate copy --follow` used up the source's places for readers

**Found by** a model tester, on real processes.

**How it shows.** With 500 idle topics and the least memory, the namespace's share was used up after 52 passes, or 260 s. Applications' readers on the source then no longer opened.

**Cause.** `last_of` in `migration/src/reading.rs` attaches a reader under a new name, asks for the last ID, and closes without asking for a message. `topics/src/operations/detach.rs` notes a close only for a reader that has begun.

**Fix.** The command's readers grant a permit before they close, as stock clients do.

**Rejected.** The broker cannot free every such place, since clients also close an attach that has timed out, and then come back for their place.

**Test.** The case `migration/follow-uses-up-readers-places`. It is outside CI, since it takes over a minute.

# `migrate copy --follow` uses up the source's places for readers

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** With 500 idle topics and the least memory, the namespace's share was used up after 52 passes, or 260 s. Applications' readers on the source then no longer opened.

**Cause.** `last_of` in `migration/src/reading.rs` attaches a reader under a new name, asks for the last ID, and closes without asking for a message. `topics/src/operations/detach.rs` notes a close only for a reader that has begun.

**Proposed fix.** Free the place of a reader that closes properly before it has begun.

**Test.** The case `migration/follow-uses-up-readers-places`, which is expected to fail.

# The source's retention leaves a gap in a migrated topic

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Between two copies, the source's retention drops three acked messages that were not copied yet. After the finish, a reader on the target gets the messages 0, 1, 2, 6, 7 and 8, where the source has 6, 7 and 8.

**Cause.** `Search::is_new` in `migration/src/search.rs` goes on in silence when the original of the target's last message is gone.

**Proposed fix.** Drop the target's older part then, or refuse.

**Test.** The case `migration/retention-leaves-a-gap`, which is expected to fail.

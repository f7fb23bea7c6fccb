# The disk's mark took an error that a test meant for messages

**How it showed.** With every sync delayed by 60 to 80 ms, `a_swallowed_disk_error_is_caught` failed. Its kin would have tested the mark, and not the messages' files.

**Cause.** `strace` can only fail each thread's nth call. The mark is raised by the clock, on the disk and in `standalone`'s metadata file, so on a slow disk those threads got there first.

**Fix.** A test that fails a call by its number runs the node with a mark that is raised only at the start. The shipped program has no such switch. The tests that cut the power keep the moving mark.

**What failed.** A new thread for each mark was not enough, since the metadata file's thread counts too. A larger number does not change who is faster.

**Test.** Every test in `tests/scenarios/syncs` now fails if an error has hit the mark.

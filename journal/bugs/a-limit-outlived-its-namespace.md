# A time to live outlived its namespace

**How it showed.** A namespace that got its time to live from `retention set` was deleted by force and made anew. It still had the limit, and 3 of 3
messages expired.

**Cause.** A namespace that only its topics implied ceased to exist with the last of them, and the deletion took that for done.

**Fix.** A deletion removes whatever is kept under the namespace's name, whether or not the namespace still exists.

**Cost.** None.

**Test.** `two_deletions_of_a_namespace_both_end_with_it_and_its_limits_go_too`.

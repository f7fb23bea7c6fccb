# The admin API refused the longest names of plain topics

**How it showed.** Creating a plain topic whose full name had 1,009 to 1,024 bytes answered 412, although a client could create it.

**Cause.** Every name had to leave room for a partition's suffix.

**Fix.** Only a partitioned topic's must. It cost nothing.

**Test.** `a_plain_topic_may_have_the_longest_name`.

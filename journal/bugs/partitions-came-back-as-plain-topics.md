# A deleted topic's partitions came back as plain topics

**How it showed.** A partitioned topic was deleted by force under a running producer, and made anew with fewer partitions. Its consumer never got 10
of 20 acknowledged messages. A plain topic named `log-partition-1` also expired by the time to live of `log`.

**Cause.** An attach created any name that was missing, even a partition's. Such a topic had no parent, yet took its policies from whatever had the
parent's name.

**Fix.** A partition's name is never created by being used, as the admin API already refused. Its clients are told that the topic does not exist.
Plain topics that already have such a name go on working.

**Test.** `using_a_partitions_name_creates_nothing`.

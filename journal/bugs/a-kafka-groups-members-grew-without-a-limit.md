# A Kafka group's members grew without a limit

**Found by** a model tester, with a token that could consume one topic.

**How it showed.** It joined 400 groups with small members, and then gave each an assignment of 1.9 MB. A broker with `memory_bytes` of 512 MiB held 886 MiB, and its successor took 1,161 MiB.

**Cause.** Only a new member had to fit its namespace's share. An assignment or a second join did not. Names and the metadata of offsets were not counted, and nor were the saved members during a rebalance.

**Fix.** All of those are counted, and whatever makes a group larger must fit. That replaces the fixed limit on offsets with large metadata. What does not grow is never refused.

**What it costs.** While a namespace is short of memory, a rebalance whose assignments are larger than the last waits.

**Test.** `a_member_that_was_small_when_it_joined_grows_only_within_its_namespaces_memory`.

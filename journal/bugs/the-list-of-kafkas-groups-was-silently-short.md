# The list of Kafka's groups was silently short

**Found by** a model tester, who listed 30 groups while a returning broker was handed shards.

**How it showed.** 31 of 5,367 lists had no error and lacked groups.

**Cause.** A tool asks every lane, and each named the homes that it had loaded. A home that was on its way was named by none.

**Fix.** A lane waits while any home has no owner, or falls to it and is not ready, and after 2 s it answers `COORDINATOR_LOAD_IN_PROGRESS`. For a second after groups have left it, it answers `NOT_COORDINATOR`, since their new lane may have answered the same tool just before it got them.

**What it costs.** A list can fail in the second after a move, and fails while any home's shard is stuck. A tool that asks two lanes more than a second apart can still miss a group that moves in between, as in Kafka.

**Test.** `groups_are_listed_only_once_their_home_is_ready`.

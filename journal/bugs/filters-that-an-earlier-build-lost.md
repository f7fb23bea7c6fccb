# A device stayed deaf if its topic was deleted before the upgrade

**Found by** two independent tests of the upgrade from `451d1bec`. The device was told that its session was present, and got nothing. So were 2 of 4 whose topic was deleted as soon as the new brokers were ready.

**Cause.** That build kept [no copy of the filters](a-session-outlives-its-topic.md). A home asks the topics for it, 256 twice a second, and cannot get what has been deleted by then.

**No fix is possible.** The filters are on no disk. Nor can the device be told: a topic that has removed an idle guest gives the same answer, and to end that session would drop its queues in other topics.
The changelog has the step of the upgrade.

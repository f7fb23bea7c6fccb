# A time to live or a backlog limit hid retained messages from readers

**Symptom.** With a time to live of an hour and a retention of two days, a reader that started at the earliest message was given
only the last hour. Under a backlog limit that evicts, it jumped forward within five seconds. It skipped the rest in silence,
although the disks kept it.

**Found by** reading, and then scripts. The pair is a common setting: the limit bounds backlogs, and the retention allows a replay.

**Cause.** A reader is a subscription that is not durable, and both limits moved every subscription alike.

**Fix.** They move only durable subscriptions. So that a stalled reader cannot now fill the disks, it holds retention up no further
than a durable one could, and then goes on at the oldest message that is left.

**What is left.** A *durable* subscription that seeks back past its time to live gets nothing from before it. Replay with a reader.

**Tests.** `a_time_to_live_hides_nothing_from_a_reader_that_the_retention_keeps`,
`a_backlog_limit_hides_nothing_from_a_reader_that_the_retention_keeps`.

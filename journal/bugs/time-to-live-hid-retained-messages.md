# A time to live hid retained messages from readers

**Symptom.** With a time to live of an hour and a retention of two days, a reader that started at the earliest message was given
only the last hour. It skipped the rest in silence, although the disks kept it.

**Found by** reading, and then a script. The pair is a common setting: the first bounds backlogs, the second allows a replay.

**Cause.** A reader is a subscription that is not durable, and dispatch acked whatever was too old for every subscription alike.

**Fix.** A time to live moves only durable subscriptions. So that a stalled reader cannot now fill the disks, retention ignores
readers for ledgers that have expired, and such a reader goes on at the oldest message that is left.

**What is left.** A *durable* subscription that seeks back past its time to live gets nothing from before it. Pulsar, which
expires every five minutes, would deliver until its next round. Replay with a reader.

**Test.** `a_time_to_live_hides_nothing_from_a_reader_that_the_retention_keeps`.

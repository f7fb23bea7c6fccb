# A replicator's outage of ten minutes lost a chunked message

**Symptom.** Pulsar's replicator was cut off between two chunks of a message, and the topic's retention was short. When it came back, the last chunk was
acknowledged, and the message was never delivered.

**Cause.** An unfinished message holds up the retention for ten minutes, and its last chunk is refused after that. A replicator's cannot be: it would send the
same chunk for ever, and never the earlier ones, which it has acked at its origin.

**Fix.** A replicated message is taken to be abandoned only when its own replicator has been sending other things for six hours (`deduplication_seconds`).
Time in which that replicator is silent counts only against a week, whatever other clusters send.

**Cost.** A message that was abandoned at its origin holds up its topic's retention for that long. The record `Uploads` has one more field.

**A second fix.** The week becomes eight if no whole message has followed the first chunk by then, unless the topic is in a feed. At first there was no limit, and the simulator showed an abandoned chunk keeping its generation for good.
And replicators are sure of half the topic's places for unfinished messages. Before, other producers' abandoned ones could push theirs out.

**What remains.** A replicator that has been removed in mid-message looks like one that is away. To wait for ever would let the topic fill the disks, so some outage
must be too long. For the same reason replicators are sure of only 512 unfinished messages a topic, and 32 in an overdrawn namespace.
Each subscription that passes over such a message counts a drop by `retention` (`a_message_that_is_passed_over_for_want_of_its_first_chunks_is_counted`).

**An attempt that was undone.** We let a replicated message wait without a limit. It then survived a pause of eight days. But a ledger can go only after all earlier ones, so one first chunk whose replicator had been removed
kept everything that its topic took afterwards, acked or not, and no limit or skip could free it. Any token that may publish can send such a chunk. Full disks stop every tenant, which is worse than the loss of one message after
a week's outage. `a_replicator_that_is_removed_between_two_chunks_does_not_hold_up_the_retention_for_ever` failed under the attempt, and guards against it.

To keep the chunks apart from their topic would only put that off. Abandoned messages never end, so whatever holds them fills up, and must then drop one that may yet be finished, or refuse the replicator for good.

Nor does a refusal of the last chunk save anything. The replicator has acked the others at its origin, so it can bring only that one again, and each refusal makes it go back and send what follows twice.
A last chunk without its others is also normal, when replication begins inside a message. So the loss is counted instead.

**Tests.** `a_replicator_may_pause_for_weeks_between_two_chunks_if_the_topic_takes_nothing_else`, `the_unfinished_messages_of_producers_and_of_replicators_do_not_crowd_each_other_out`, `a_replicator_may_pause_for_days_between_two_chunks`, `a_message_that_its_replicator_has_passed_over_for_hours_holds_up_the_retention_no_longer`, and for what
remains `known_issue_a_replicator_may_pause_for_over_a_week_between_two_chunks`.

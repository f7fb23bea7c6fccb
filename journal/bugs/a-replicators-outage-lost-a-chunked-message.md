# A replicator's outage of ten minutes lost a chunked message

**Symptom.** Pulsar's replicator was cut off between two chunks of a message, and the topic's retention was short. When it came back, the last chunk was
acknowledged, and the message was never delivered.

**Cause.** An unfinished message holds up the retention for ten minutes, and its last chunk is refused after that. A replicator's cannot be: it would send the
same chunk for ever, and never the earlier ones, which it has acked at its origin.

**The first fix, since deleted.** A replicated message is taken to be abandoned only when its own replicator has been sending other things for six hours (`deduplication_seconds`).
Time in which that replicator is silent counts only against a week, whatever other clusters send.

**Cost.** A message that was abandoned at its origin holds up its topic's retention for that long. The record `Uploads` has one more field.

**A second fix.** The week becomes eight if no whole message has followed the first chunk by then, unless the topic is in a feed. At first there was no limit, and the simulator showed an abandoned chunk keeping its generation for good.
And replicators are sure of half the topic's places for unfinished messages. Before, other producers' abandoned ones could push theirs out.

**What remained.** A replicator that has been removed in mid-message looks like one that is away. To wait for ever would let the topic fill the disks, so some outage
must be too long. For the same reason replicators are sure of only 512 unfinished messages a topic, and 32 in an overdrawn namespace.
Each subscription that passes over such a message counts a drop by `retention` (`a_message_that_is_passed_over_for_want_of_its_first_chunks_is_counted`).

**An attempt that was undone.** We let a replicated message wait without a limit. It then survived a pause of eight days. But a ledger can go only after all earlier ones, so one first chunk whose replicator had been removed
kept everything that its topic took afterwards, acked or not, and no limit or skip could free it. Any token that may publish can send such a chunk. Full disks stop every tenant, which is worse than the loss of one message after
a week's outage.

To keep the chunks apart from their topic would only put that off. Abandoned messages never end, so whatever holds them fills up, and must then drop one that may yet be finished, or refuse the replicator for good.

Nor does a refusal of the last chunk save anything. The replicator has acked the others at its origin, so it can bring only that one again, and each refusal makes it go back and send what follows twice.
A last chunk without its others is also normal, when replication begins inside a message. So the loss is counted instead.

## The fix that stands

Every pause above only moved the loss, so all of them are deleted. A replicator's chunk is now refused from the first one on, before its origin has acked any. The whole message stays there, the origin's replication backlog grows,
and the broker's log says why. Whole messages are still replicated.

The refusal is an eviction without an answer. From memory of Pulsar's source, which was not run for this: at `NotAllowed` its client fails that one send and goes on with the later ones, which would be stored out of order,
and at any other error it closes the connection that other topics' replicators share.

To refuse only a last chunk that lacks its others would let more through, but by then the origin has acked the others, and the message may be gone on both sides.

**Test.** `a_replicator_gets_no_answer_to_a_chunk_and_nothing_of_its_is_stored_from_there_on`. The simulator has lost its excuses for replicated chunks, and fails if one is stored.

# Delayed messages waited for ever for the gaps that only they could close

**Symptom.** Every second message of a topic was due in a second, and the rest in an hour. The acks of the first kind used up the
subscription's room for gaps, and it then delivered nothing more, not even after the hour: 2,800 of 10,000 messages, with a small budget.

**Found by** an independent review, by reading.

**Cause.** A due message beyond the last ack waited for room, like a new one. No further due messages are gathered until all that were
have gone, so those inside the gaps stayed behind it.

**Fix.** A message that is due does not wait for room for a gap. Reading further into the topic still does, which is what stops the gaps from growing.

**Test.** `delayed_messages_come_at_their_times_although_their_acks_leave_many_gaps`.

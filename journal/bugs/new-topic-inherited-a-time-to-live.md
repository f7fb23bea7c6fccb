# A new topic inherited a deleted one's time to live

**Symptom.** For its first five seconds, a topic in a namespace with no time to live could drop unacked messages as expired.

**Found by** reading, and then a script. It takes a deleted topic of the same shard whose time to live was a few seconds, or a
producer whose clock is behind by more than it.

**Cause.** A topic keeps a copy of its time to live, which housekeeping refreshes. A new topic that took over a deleted one's
place in the table took that copy too.

**Fix.** Deleting a topic clears it.

**Test.** `a_new_topic_does_not_inherit_a_time_to_live_with_its_ledger_id`.

# A name was forgotten before its last sends were confirmed

**Symptom.** Under Pulsar's deduplication a new message was acknowledged and dropped. In a second seed the dropped message lay between two chunks, which
that rule never drops, so it showed as a gap.

**Found by** the simulator at `7f87cef`, in seeds 55510300218490 and 82494900076835.

**Cause.** Both had one cause. A producer with a generated name closed while four sends were on their way, and its name was forgotten at once.
A second run brought the same name, was told -1, and counted from 0. The checkpoint that recorded the new name lay before the first run's entries.
After a crash the successor replayed those, and gave their numbers to the only name with that text. The second run's message 1 was then below the highest, 4.

Our first guess was that the forgetting was not durable. It was, since an attach waits for the commit that records it. The rule that a name outlives its
unconfirmed sends was even written on the field that counts them, but this one path did not look at it.

**Fix.** Every path that forgets a name asks whether it is absent, which includes that. Under Pulsar's rule a generated name now also keeps its number after a close, as in Pulsar.

**Test.** `a_second_run_under_a_generated_name_has_no_message_dropped_by_the_first_runs_numbers`, `a_second_run_under_a_generated_name_has_no_gap_between_its_chunks`.

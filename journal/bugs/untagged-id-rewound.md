# A seek to an ID without its tag went to the start

**Symptom.** On shard 0, a seek to a message ID whose tag had been dropped, as Java's 64-bit helper drops it, went back to the
topic's oldest message. Acked messages were delivered again.

**Found by** the simulator, in 1 of 400 seeds, minutes after the change that caused it.

**Cause.** An ID with the tag of an earlier topic of the shard had just been made to come before all of this topic's. Shard 0's
first tag was 0, which is also what no tag looks like.

**Fix.** Tags count from 1.

**Test.** `an_id_without_its_tag_names_its_place_in_any_topic`.

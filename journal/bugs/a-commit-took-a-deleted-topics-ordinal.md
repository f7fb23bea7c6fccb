# A Kafka commit took a deleted topic's ordinal

**How it showed.** A group committed an offset, and its topic was deleted and made again. The same consumer committed again and was answered, and the broker was killed. The group then had no offset. An independent test showed that four times in four.

**Cause.** A commit that went forward took the topic's ordinal from the last one, and was answered before the owner was asked. The successor found the old ordinal, and so took the offset for a deleted topic's.

**Fix.** Every commit waits for the topic's owner. That costs one more round trip and sync for each, which has not been measured.

**Test.** `a_commit_on_a_topic_that_was_made_anew_outlives_the_broker_from_its_answer_on`.

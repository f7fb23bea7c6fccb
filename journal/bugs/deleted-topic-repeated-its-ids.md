# A topic that was deleted and made anew repeated its message IDs

**Symptom.** After `topics delete --force`, attached clients made the topic again within 100 ms, and its first message was `1:0`
again. A Java consumer that had acked cumulatively discarded all 10 new messages as duplicates. Late acks of old messages acked the
new ones.

**Found by** the independent check of the promises. It needs no fault.

**Cause.** An ID was a generation and an entry, and the new topic's ledger began at 0 in the same generation.

**Fix.** IDs had just gained a tag, which follows from the ledger's id. That left two holes. A new topic could take a free ledger id
below its namesake's, so its IDs went down. Now it takes only a higher one, or the same one in a later generation. And tag 0 was
never taken for another topic's, so its late acks still applied.

**What is left.** The old name is remembered only in memory, until its ledger id goes to another topic. A consumer that stays away
for longer than that, 5 s at the least, and acks cumulatively, may still meet lower IDs. Start consumers afresh after a deletion.
Holding every new topic until the shard had rolled was rejected by reasoning: the tag is above the generation, so IDs could still go down.

**Tests.** `a_topic_that_is_made_anew_has_higher_ids_and_takes_no_old_acks` in `crates/shard/src/topics/tests`, and
`clientsThatOutliveADeletionMissNothingOfTheNewTopic` in `tests/java`.

# A source believed an admission that was older than its feed

**Found by** the simulator, with seed 13793500015516 at `88444210`. A feed delivered a message under a schema number that it did not have. With other numbers, a consumer would have decoded it with the wrong schema. By our reading, release 0.1.0 has the fault too.

**Cause.** A topic that has had schemas of its own needs a list that translates their numbers into its feed's. The declaration tells that list to the topics that exist, and any other topic gets it with a producer's admission. The catalogue answers with an empty list both when the topic needs none and when the feed is not listed yet. The owner told those apart by whether the topic was a source when the answer *arrived*. In the seed, a deleted topic came back in the middle of a declaration, and its admission waited 0.2 s for the broker's mirror. The feed began meanwhile, so the empty list was taken for final.

**Fix.** An empty list counts only if no feed's partition has been made on the shard since the question was asked. A partition is made only after its feed is listed, so such an answer is final. Each waiting attach carries the shard's count of feeds from the time of the question, and the topic compares it where the list is used. That covers every wait in between: the mirror, a batch of recognitions, a rival, or a question that an earlier attach has asked and this one shares. If the count differs, the producer attaches all the same, and its first send makes it ask again, as for any producer that is older than the feed.

| Option | Why not |
|---|---|
| Ask again for all waiting admissions when the declaration's last step arrives | A consumer's attach can make the partition too, and an attach that waits for a rival has its answer already. |
| Have the catalogue say "no feed" apart from "needs none" | After a restore the owner can have a feed that the catalogue lacks. Its sources would then refuse typed messages for ever. |

**Two more of the kind**, found by reading all that the list passes through:

- The list counted as soon as the owner had heard it. A producer that was attached already could then send before the state ledger had confirmed it. A takeover could recover the message without the list, and deliver it untranslated. The list now counts once it is saved.
- That a source needed no list outlived its feed's deletion. It now asks again for the next feed.

**Tests.** `an_admission_from_before_a_feed_does_not_say_that_its_source_needs_no_numbers`, `a_takeover_recovers_no_message_without_its_feeds_numbers` and `a_source_asks_for_the_numbers_of_a_feed_that_is_declared_again`. The seed passes at `b6d4eb17` with this fix.

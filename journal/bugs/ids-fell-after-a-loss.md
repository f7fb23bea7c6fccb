# A topic's IDs fell after `accept-loss`

**Symptom.** Two topics were made in a history that etcd then forgot. After `accept-loss` they came back in the other order, and one had lower
IDs than before. Its running Python consumer, which acks cumulatively, discarded all 10 new messages as duplicates.

**Found by** an independent check on real processes. The simulator met the case often, but did not compare IDs across a loss.

**Cause.** A topic's tag is the high part of its IDs, and follows from how many topics its shard has had. That count was lost with the history.
Giving it up skipped generation numbers, which are the low part.

**Fix.** Every accepted loss now skips 2²⁶ generation numbers, and each such skip raises all tags by a 64th of their range, in the generations
after it (`topics/src/entries/chain.rs`). So nothing new is stored, and no existing ID changes. A lost end of a generation and a lost state ledger can
take a topic's creation too, so they now skip as well. A salvage also keeps two topics from ending up with one tag.

These were rejected, by reasoning alone:

- *Giving only new topics higher tags* misses a topic that was deleted and made anew in the lost history. It returns with its first tag.
- *Recording each topic's tag for each stretch of generations* is exact, but adds to the state ledger, which may be the very thing that was lost.
- *A count of losses above the tag* takes its bits from the tags of every cluster, including all that never lose anything.

**What is left.** With 1,024 shards, one skip covers a shard that has made 2,048 topics since the affected one was first made. Tags are raised by a shard's first 32
losses only, which use up half of their range.

**Tests.** `ids_rise_although_the_topics_of_a_lost_history_come_back_in_another_order` and its neighbour in
`crates/core/pulsar/src/tests/loss.rs`, and `the_topics_go_on_after_a_loss_only_once_the_generation_numbers_have_skipped`. The simulator now checks
after every kind of loss that IDs rise and that none names two messages, and catches the planted bug `reuse-given-up-tags`.

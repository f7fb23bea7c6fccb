# A salvage gave a topic another's messages

**How it showed.** The simulator's seed 64427400076425 failed because a topic's message IDs fell: one generation had two ledger numbers. The lower one was another topic's, and so was the message
that came with it. An operator had just accepted the loss of part of the shard's state. The seed also makes a clock jump, which played no part.

**Cause.** An owner died in the middle of a commit that gave the first ledger to one topic. Its successor ignored that commit, as it must, and gave the ledger to another. The successor's commit was then lost.
A salvage reads every commit as far as it goes, so it found only the first name, and put it over the second topic's messages.

**Fix.** A name from a commit whose end is missing needs proof. The same owner may have begun or ended another commit, which it does only after it has finished this one. The ledger may have
messages from that owner or an earlier one, or a finished commit may give the same name. Without any of those, a ledger that has messages comes back as `lost-*`. An empty one keeps the name, unless another ledger has it with proof.

**Cost.** A topic can come back as `lost-*` although its name was right, if the loss took the end of its only commit and all that the same owner wrote later, and its messages are all from later owners. No format changed.

**What stays open.** A deleted topic's ledger is given to a new topic once its messages have gone. If the loss takes both the deletion and the creation, and leaves an older record of the first name, the new topic's messages
come back under that name. What is left is then byte for byte the state of a topic that was never deleted and had no backlog. The salvage could only refuse every name that is older than a loss, unless its ledger has messages that are older too.
That would rename every topic whose consumers had kept up.

**An attempt that was undone.** We held a deleted topic's ledger back until every generation of the state that could name it had been deleted. That takes a roll and a snapshot, which may be an hour away. Meanwhile the topic kept its place in
the budget, so a namespace at its limit was refused a new topic although it had just deleted one, as `a_namespace_cannot_fill_a_shard_or_a_lane_with_topics_even_through_a_takeover` showed. To free the budget alone would let temporary topics
grow a shard's table without a bound. To force a roll and a snapshot after each deletion has not been tried.

**Test.** `a_name_from_an_unfinished_commit_is_not_given_to_a_later_owners_messages` and `a_name_from_a_commit_without_an_end_is_kept_if_anything_bears_it_out`.
`known_issue_a_topic_whose_deletion_is_lost_does_not_get_the_messages_of_its_ledgers_next_topic` is expected to fail.

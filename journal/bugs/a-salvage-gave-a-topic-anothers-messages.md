# A salvage gave a topic another's messages

**How it showed.** The simulator's seed 64427400076425 failed because a topic's message IDs fell: one generation had two ledger numbers. The lower one was another topic's, and so was the message
that came with it. An operator had just accepted the loss of part of the shard's state. The seed also makes a clock jump, which played no part.

**Cause.** An owner died in the middle of a commit that gave the first ledger to one topic. Its successor ignored that commit, as it must, and gave the ledger to another. The successor's commit was then lost.
A salvage reads every commit as far as it goes, so it found only the first name, and put it over the second topic's messages.

**Fix.** A name from a commit whose end is missing needs proof. The same owner may have begun or ended another commit, which it does only after it has finished this one. The ledger may have
messages from that owner or an earlier one, or a finished commit may give the same name. Without any of those, a ledger that has messages comes back as `lost-*`. An empty one keeps the name, unless another ledger has it with proof.

**Cost.** A topic can come back as `lost-*` although its name was right, if the loss took the end of its only commit and all that the same owner wrote later, and its messages are all from later owners. No format changed.

**A deleted topic's name.** A deleted topic's ledger was given to a new topic once its messages had gone. If the loss took both the deletion and the creation, and left an older record of the first name, the new topic's messages
came back under that name. No salvage can tell, since what is left is byte for byte the state of a topic that was never deleted and had no backlog.

So the ledger is now held back until every generation of the state that could name its last topic has been deleted, and until etcd lists none of that topic's entries. That takes a roll and a snapshot. Up to 128 ledgers of a shard simply wait for those, and
their topics stop counting against the budget as soon as before. With more, the shard brings the roll and the snapshot about, and deleted topics go on counting meanwhile, which bounds its table under one owner.

That costs a shard up to 128 idle places in its table, and one roll and one snapshot for each 128 deletions. Whenever more than 128 wait, the budget is free again ten to fifteen seconds later than it was, or later still if the shard's state is so large that its snapshots are spaced out. A namespace at its limit is refused new topics meanwhile. A new owner cannot know how old a deletion is, so it holds every idle ledger back
until its own first snapshot, and topics that are made before that add places. A ledger that an earlier build has reused is exposed until the generations from before that have gone. No format changed.

**The table grew.** A table never shrinks, so those added places added up over the takeovers: ten each time, with two short-lived topics a second in one shard and a takeover each minute.
The state now saves the last generation that may name each deleted topic, so a new owner frees those ledgers at its first look.

**An attempt that was undone.** We first held every such ledger back without hastening anything. The roll and the snapshot may be an hour away. Meanwhile the topic kept its place in
the budget, so a namespace at its limit was refused a new topic although it had just deleted one, as `a_namespace_cannot_fill_a_shard_or_a_lane_with_topics_even_through_a_takeover` showed.

**Test.** `a_name_from_an_unfinished_commit_is_not_given_to_a_later_owners_messages`, `a_name_from_a_commit_without_an_end_is_kept_if_anything_bears_it_out`,
`a_topic_whose_deletion_is_lost_does_not_get_the_messages_of_a_later_one`, `a_deleted_topics_ledger_is_not_reused_while_the_metadata_lists_its_entries` and `topics_that_come_and_go_take_few_ledger_ids_and_few_rolls`.
`topics_that_are_made_just_after_each_takeover_reuse_ledger_ids` holds the size of the table.

# Message IDs fell, or one named two messages

**How it showed.** A topic that was made anew got lower IDs once its shard's tags had wrapped around. So did one that returned after an accepted loss, if the
lost history had made over 2,048 topics, or 32 losses had come before. And after a restore that the roll call could not notice, a new message got the ID of a
lost one.

**Cause.** A ledger number was a topic's tag above the generation, and each skip added a fixed amount to the tag, 32 times at most. Nothing refused a tag or a
skip that did not fit. A restored etcd numbered generations from where its backup had left off.

**Fix.** A generation with skips has another layout, in the top quarter of the numbers, with the skips above the tag. So every skip raises every ID, whatever
tags were forgotten. New skips are numbered from 512, and all lower generations keep the IDs that they had. A topic whose tag would reach that quarter is
refused, and so is a skip after the 240th.

At each cold start of etcd the lowest free number rises by the seconds since the last one, which no restore takes back. The clock is only ever added: one that
is behind, or absurdly far ahead, gives a random leap instead, and all clocks together can use up a sixteenth of the numbers. We did not let each broker number
generations by its own clock, since any one wrong clock would then move every shard that it owns.

Two things remain. That a restore which leaves no trace on any running disk serves the shortened history cannot be mended, since that cluster is byte for byte
one that has lost nothing. And a copy of etcd that goes on without a cold start, as from a snapshot of its memory, makes no leap.

**Cost.** A shard can make 98,304 topics in its life with 1,024 shards, and then refuses new ones; before, its IDs fell after 131,072. There is room for 240
skips, where there was room for 32 without harm. Java's helper that packs an ID into 64 bits drops the skips, so such an ID is looked up among the topic's
ledgers, and one that is not found leads to an earlier place. Data of an earlier build with over 511 skips would be misread.

**Test.** `ids_rise_after_a_loss_however_many_topics_the_lost_history_had`, `ids_rise_after_a_loss_however_many_came_before_it`,
`a_topic_is_refused_rather_than_given_a_tag_that_has_wrapped_around`, `a_restore_that_nobody_can_notice_gives_no_id_out_twice`, and those in `entries/chain.rs`
and `starts.rs`.

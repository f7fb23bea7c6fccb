# Message IDs fell, or one named two messages

**How it showed.** A topic that was made anew got lower IDs once its shard's tags had wrapped around. So did one that returned after an accepted loss, if the
lost history had made over 2,048 topics, or 32 losses had come before. And after a restore that the roll call could not notice, a new message got the ID of a
lost one.

**Cause.** A ledger number was a topic's tag above the generation, and each skip added a fixed amount to the tag, 32 times at most. Nothing refused a tag or a
skip that did not fit. A restored etcd numbered generations from where its backup had left off.

**Fix.** A generation with skips has another layout, in the top quarter of the numbers, with the skips above the tag. So every skip raises every ID, whatever
tags were forgotten. New skips are numbered from 512, and all lower generations keep the IDs that they had. A skip after the 240th is
refused.

A shard that has used up its tags makes *late* topics (`entries/late.rs`). Their ledger numbers are above all tags with the same skips, and are the sum of the
topic's ordinal and a multiple of the generation's count. So a life uses up one number, where a tag reserves one for every generation. We first refused such
topics, but any user of temporary topics, or one hostile tenant, would then have closed a shard to new topics for good. To skip whenever the tags wrap was no
cure either: it multiplies the limit only by the 240 skips, and takes those from the operator.

At each cold start of etcd the lowest free number rises by the seconds since the last one, which no restore takes back. The clock is only ever added: one that
is behind, or absurdly far ahead, gives a random leap instead, and all clocks together can use up a sixteenth of the numbers. We did not let each broker number
generations by its own clock, since any one wrong clock would then move every shard that it owns.

Two things remain. That a restore which leaves no trace on any running disk serves the shortened history cannot be mended, since that cluster is byte for byte
one that has lost nothing. [The disks' marks](an-old-disk-admitted-nothing.md) do not help, because etcd's count goes back with them, and a broker keeps nothing from one run to the next. The clock shows only
that time has passed, as it has after any shutdown, so the one rule that would catch it is to stop every shard at every cold start. And a copy of etcd that goes on without a cold start, as from a snapshot of its memory, makes no leap.

For that second case we built a trial, and rejected it. A takeover raises its number to the lowest free one plus the seconds since the last cold start, by its
broker's clock. Since that is a floor and not a sum, a cap of two years bounds what any wrong clock can do. A roll must not leap, because its tenure would then take in the lost
numbers, and hide the fork. A takeover three seconds after the resumption then passed the lost number. But a number still came twice, or fell, when the new owner's clock was no later
than the lost one's, when the shard was first used in the lost history, and beyond the cap. It needs a new key that brokers watch, and the simulator must allow gaps between
generations. So it narrows the case and does not close it.

It would also weaken the ordinary restore from disks, as a review of its arithmetic showed. Today a shard's number is the floor of the last cold start plus its rolls, which is far behind the clock, so the next
cold start leaps well beyond it. With the trial every takeover catches up with its broker's clock, and uses up that margin. If one broker is an hour fast, a restore that goes unnoticed within that hour
starts below the lost numbers, and climbs into them. So a guarantee that rests on one member's clock would rest on every broker's, for the sake of a rarer case. A slower leap only needs a clock that is more wrong.

Without a clock nothing can help: the resumed store and the seats that it names say to a new broker exactly what they would if the lost generation had never been opened. A random leap would only make a collision rare, and to ask all storage nodes at each takeover would let any two absent ones stop every failover.

A restore from disks used to end in that same state if it landed on the very Raft term that was last vouched for, or if a frozen leader woke after `--recover trust-disk`.
[The term now leaps at every cold start](../etcd-starts.md), and `a_frozen_leader_answers_nothing_in_its_old_term_after_a_cold_start` forces that race.

Two copies of a store that run at once can meet in their numbers too, since each leaps by the same clock (`two_copies_of_a_store_that_run_at_once_can_share_a_number`). The roll call stops the shard, unless the nodes that
knew the other history have stayed with it or have lost their disks. Each store then sees exactly what it would see if the other did not exist, so neither can keep clear of the other's numbers. To add a random leap would only make a
collision rare. It would also put a store ahead of its clock, so that an ordinary restore could land below the lost numbers.

**Cost.** With 1,024 shards, a shard's topics are late after the first 98,272. It can make 2^40 of those, and have 16,384 at a time; with 65,536 shards the
numbers are 1,535, 2^34 and 256. They need the record `LateOrdinal`. Their IDs, once packed by Java's helper, repeat every four million generation numbers. A
namesake of a topic to which an earlier build gave a tag in the top quarter gets lower IDs, once. There is room for 240 skips, where there was room for 32 without harm. Java's helper that packs an ID into 64 bits drops the skips, so such an ID is looked up among the topic's
ledgers, and one that is not found leads to an earlier place. Data of an earlier build with over 511 skips would be misread.

**Test.** `ids_rise_after_a_loss_however_many_topics_the_lost_history_had`, `ids_rise_after_a_loss_however_many_came_before_it`,
`a_topic_is_made_anew_under_higher_ids_long_after_its_shard_has_used_up_its_tags`,
`a_topic_is_refused_rather_than_given_anothers_ids_but_only_until_one_is_deleted`, `a_restore_that_nobody_can_notice_gives_no_id_out_twice`, and those in `entries/chain.rs`
and `starts.rs`.

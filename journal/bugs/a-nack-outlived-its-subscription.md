# A nack that fell due after a reconnection brought nothing back

**How it showed.** A Java consumer of a Shared subscription without durability nacked a message, and its topic was unloaded before the nack fell due, which by default takes a minute. The message never came again.

**Cause.** The consumer began its subscription anew behind the last message that it had taken. Everything earlier counted as acked, so the nack was ignored.

**Fix.** Such a subscription sends an entry from before its beginning again if a consumer gives it back, by a nack or an ack timeout. Nothing else comes again, and nobody is evicted.

At first a delayed entry could then be lent twice, if a client acked it before its time and gave it back. The index of delays still had it. So the index now passes over an entry that is lent or parked.

The nack of an Exclusive or Failover consumer names no entry, and still brought nothing back. And the retention did not wait for any nack: a move closes the ledger, so the entry could be trimmed within seconds.
Both are mended by the consumer's saved place, whose floor is its first unacked entry. A consumer is known from a reader since its first subscribe named no ID. When it returns, that floor now stays where it was for two minutes, or until
its acks have passed what it had taken. The retention keeps what is above it, and a nack that names no entry takes the subscription back there. So does a subscribe with a higher epoch than this owner has heard, which tells of a nack that
was never sent. A return to the same owner does not prolong the wait, and no format has changed.

Releases before 3.0 are sent the entry that they name, and never ack it. After a nack had taken such a consumer back, its floor stopped at that entry, and a nack after its next return repeated all that it had acked since, however
long ago. A floor at that entry is now taken to say nothing (`a_nack_of_an_old_javas_brings_back_nothing_for_the_sake_of_an_earlier_start`).

That left a nack after the next return unheeded, and stock 2.10.6 lost a message so after two unloads. The owner now passes over the entry that release 2.10 names, as it does for later ones, if the saved floor shows that entry to be acked.
The floor then keeps its meaning (`a_nack_of_an_old_javas_is_heeded_if_it_had_acked_what_it_named_at_its_earlier_return`). With all acked before the first unload, 2.10.6 got its nacked message in six runs of six, and in none before.
Earlier releases are not known to be returning, since their request ids begin at zero.

**A wider attempt that failed.** To pass over that entry whether or not it was acked brought the later nack's message back in all 27 runs with 2.10.6. But an inclusive consumer does not discard that entry, and nothing in its subscribe says that it is inclusive.
One that had nacked its last message before the return lost it in six runs of six, and had got it again before. And one that left a batch half acked got everything since that batch again at a later nack.

**An attempt that was undone.** Such a consumer can also [go deaf](java-hid-its-epoch.md) by a nack during its subscribe, until it reconnects or nacks again. It was doubted as a durable one is, and evicted if it acked nothing for 10 s after a return.
That cured the stall, but lost messages of healthy consumers. A slow one comes back from the eviction naming the message that it holds, and its client then discards that message when its nack or its ack timeout falls due. Releases 2.10.6, 3.0.7
and 4.2.4 all lost it. A Failover consumer with a standby, which never acked, also got its messages again. A deaf consumer and a slow one send the same frames, so neither is evicted, and
`known_issue_a_java_consumer_without_durability_that_nacks_while_it_returns_gets_its_messages` is expected to fail.

**What is left.** These still do not come again, and `known_issue_what_a_consumer_without_durability_has_left_unacked_comes_again` is expected to fail.

- The client itself discards the entry that it names as its start, or a batch up to the message that it names, whatever a broker sends.
- A message that the consumer does not give back after its return. Many such consumers never ack, and they send the same bytes. To go back for them would repeat the whole topic at each reconnection.
- One that is given back over two minutes after the return, unless the subscription is shared and the entry is still kept. A longer wait would let consumers that never ack hold the retention.
- One whose nack falls due between two owners, or just before a crash. The client does not repeat it, and a place does not save the epoch.
- One that an Exclusive or Failover consumer had since its seek to an ID, or in a release before 3.0 since an earlier return, if it acks singly. For 2.10 that is only a return before which not all its acks were made and saved. Its client never acks the entry at that ID, so the floor says nothing.
  Releases 3.0.7 and 4.2.4 lose nothing after two unloads. `known_issue_a_nack_of_an_old_javas_is_heeded_after_its_second_return` is expected to fail.

A subscription that saves all its acks is a durable one.

**Cost.** A batch comes whole, with those of its messages that had been acked. A message that was acked after its nack comes again too. A place has no gaps, so an Exclusive or Failover consumer that nacks
within two minutes of a return gets all that it had taken since its first unacked message, or since an ack that was lost. Its acks are saved as often as a durable consumer's.
Ledgers may be trimmed two minutes later.

**Tests.** `what_a_sharer_gives_back_after_its_return_comes_again_and_nothing_else`, `a_delayed_entry_that_is_acked_and_given_back_is_lent_only_once`, `what_an_ordered_consumer_gives_back_after_its_returns_comes_again`,
`a_higher_epoch_at_a_return_stands_for_a_nack_that_was_never_sent`, `an_ordered_consumer_without_durability_is_not_evicted_for_being_slow`, `retention_waits_for_a_nack_that_falls_due_after_a_return`, and the cases `topics/java-nacks-without-durability`,
`topics/java-nacks-in-order-without-durability` and `topics/java-nacks-slowly-without-durability`.

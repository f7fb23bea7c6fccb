# A nack that fell due after a reconnection brought nothing back

**How it showed.** A Java consumer of a Shared subscription without durability nacked a message, and its topic was unloaded before the nack fell due, which by default takes a minute. The message never came again.

**Cause.** The consumer began its subscription anew behind the last message that it had taken. Everything earlier counted as acked, so the nack was ignored.

**Fix.** Such a subscription sends an entry from before its beginning again if a consumer gives it back, by a nack or an ack timeout. Nothing else comes again, and nobody is evicted.

At first a delayed entry could then be lent twice, if a client acked it before its time and gave it back. The index of delays still had it. So the index now passes over an entry that is lent or parked.

**What is left.** Three kinds of message still do not come again, and `known_issue_what_a_consumer_without_durability_has_left_unacked_comes_again` is expected to fail.

- The client itself discards the entry that it names as its start, whatever a broker sends.
- A message that the consumer does not give back after its return. Many such consumers never ack, and they send the same bytes. To go back for them would repeat the whole topic at each reconnection.
- A message of an Exclusive or Failover consumer, whose nack names no entry. The acks have ended with the subscription, so to go back would repeat all that was acked since. A subscription that saves its acks is a durable one.

Nor does the retention wait for a nack, since the entry counts as acked until then.

**Cost.** A batch comes whole, with those of its messages that had been acked. A message that was acked after its nack comes again too.

**Tests.** `what_a_sharer_gives_back_after_its_return_comes_again_and_nothing_else`, `a_delayed_entry_that_is_acked_and_given_back_is_lent_only_once`, and the case `topics/java-nacks-without-durability`.

# One ack from pulsar-rs acked a whole batch

**How it showed.** A consumer acked one message of a batch of 100, and stopped. None of the other 99 came again. A nacked message did not come again either,
once a neighbour was acked.

**Cause.** pulsar-rs acks each message at once, by its index in the batch. The official clients send a set of bits, or wait until the whole batch is acked. So the
broker ignored the index, as Pulsar does.

**Fix.** pulsar-rs copies the ID of a delivery into its acks. So a delivery to it now carries the batch's size in its ID, and an ack that has both an index and
a size clears only that message's bit, or the bits up to it if it is cumulative. The broker need not remember what it sent, so this also holds across a move.

The first form of this built a whole set of bits for each ack. Thirty bytes that claimed a batch of a million messages then cost the lane 256 KiB of work, as often as a tenant
liked. An entry's set is now made once, and changed in place.

**What is left.** An ID that an application has put together without the size still acks the whole entry.

**Cost.** Messages of a batch that were acked come again with those that were not. An application that acked only some messages of each batch, and
relied on that for the rest, now builds a backlog. The ID in a delivery has one more field, which is Pulsar's own.

**Test.** `pulsar_rs_acks_one_message_of_a_batch_and_not_the_others`, `an_ack_by_index_costs_nothing_for_the_size_that_it_claims`.

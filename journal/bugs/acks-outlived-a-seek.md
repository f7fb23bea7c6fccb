# Acks from before a seek took effect after it

**How it showed.** A Go consumer read a topic, sought to its beginning and read it again. Within 359 seeks it waited for ever for some messages, with a
backlog of zero. Go's own `TestConsumerSeekByTimeOnPartitionedTopic` had once hung in this way.

**Cause.** The client gathers acks, and its timer can send some from before the seek after it has subscribed again. The broker applied them.

**Fix.** After a seek, an ack without a receipt is ignored if it names an entry beyond all that has been sent since. An ack with a receipt still counts,
because the application waits for it, and so knows whether it came before its seek.

**What is left.** The mark is in the owner's memory. A stale ack still counts if the shard moves between the seek and that ack.

**Cost.** An application that seeks, and then acks without a receipt a message that it has not been sent again, gets that message again.

**Test.** `an_ack_that_was_gathered_before_a_seek_does_not_count_after_it`.

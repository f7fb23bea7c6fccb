# Acks from before a seek took effect after it

**How it showed.** A Go consumer read a topic, sought to its beginning and read it again. Within 359 seeks it waited for ever for some messages, with a
backlog of zero. Go's own `TestConsumerSeekByTimeOnPartitionedTopic` had once hung in this way.

**Cause.** The client gathers acks, and its timer can send some from before the seek after it has subscribed again. The broker applied them.

**Fix.** After a seek, an ack without a receipt is ignored if it names an entry beyond all that has been sent since. An ack with a receipt still counts,
because the application waits for it, and so knows whether it came before its seek.

At first the mark was only in the owner's memory, so a stale ack still counted if the shard moved between the seek and that ack. A new owner now sets the mark when it finds a seek in the state ledger. A snapshot
repeats the seek's record until all that the topic then held has been sent again. The record itself is not new, and means the same to an earlier build.

**Cost.** An application that seeks, and then acks without a receipt a message that it has not been sent again, gets that message again. So does one whose ack without a receipt crosses a takeover
during the replay, or soon after it, or while the subscription has been sent nothing since its seek.

**Test.** `an_ack_that_was_gathered_before_a_seek_does_not_count_after_it`, `an_ack_from_before_a_seek_does_not_count_at_a_later_owner`.

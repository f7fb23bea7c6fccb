# A refused unsubscribe left its consumer detached

**How it showed.** A Java consumer unsubscribed just as its broker was replaced. It was told to try again, and every further try failed, although it was connected.

**Cause.** An unsubscribe detaches its consumer at once, and answers when that is durable. If the shard was lost first, the answer was an error. The client then took
the consumer for attached, and nobody told it otherwise.

**Fix.** That error is followed by an eviction, so the consumer attaches to the new owner.

**Cost.** If the unsubscribe had taken effect after all, the consumer makes its subscription anew, and the repeated unsubscribe deletes that.

**Test.** `a_consumer_whose_unsubscribe_crosses_a_move_is_sent_on`.

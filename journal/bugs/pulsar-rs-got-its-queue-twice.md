# A reader of pulsar-rs got its queue a second time

**How it showed.** A reader had taken 10 of 100 messages when its topic was unloaded. It read the other 90 twice.

**Cause.** The client keeps its queue when it reconnects, names no place, and acks a message only when its application takes it. It went on after its last ack.

**Fix.** The client answers an eviction by closing its consumer, after it has queued everything that came before, and waits for the answer. So that close is a receipt for
all deliveries. It becomes [an errand](question-crosses-a-move.md): the topic's owner, old or new, moves the reader's place beyond the last of them, and only then is the close answered.

A consumer that is not durable sends the same bytes, and may give a message back. Nothing is passed over if it has done so before its close. If it does so later, the subscription
goes back to that message, and those after it come again.

**Cost.** A new request between brokers. Such a reader's reconnection waits for it.

**No fix is possible if the connection breaks before that close**, as when a broker is killed, or stops while the client's queue is too full for it to reach the eviction. Take a message that was
written to the connection just before. In one run it arrives, the application takes it, and the ack is lost with the connection. In another it is lost itself. The client then sends
the same bytes in both runs for ever: its first subscribe again, and a full grant of permits. A broker that does not send the message loses it in the second run, and one that
does repeats it in the first. To wait for the queue's acks would not help either, since an application that is busy is as silent as one whose messages were lost.

**A reader that had kept up was missed at first.** In the promise check it got one to six messages again at planned moves, although its close was answered. It had acked
everything, so `Subscription::queued` saw no queue and its close became no errand. But its last acks came too late for the old owner to save, and the next owner went on from
the saved place. So when a shard is lost, that close is an errand too, and waits for the next owner like the others. `the_next_owner_hears_what_pulsar_rs_has_acked_just_before_a_move`
and the case `clients/rust-reader-that-keeps-up` show it.

**The errand was not repeated if its owner died.** In the promise check a reader got 45 messages again when its topic's next owner was killed half a second after the move. A call that breaks may have been carried out, so only questions
were asked again, and the close was answered with the place unsaved. This errand only raises a place, so it is now taken to the next owner too. `a_readers_queue_is_noted_by_the_next_owner_if_the_first_dies_and_a_seek_is_not_repeated` shows it.

**A client that was late missed a stop too.** A broker that stopped closed its connections some 200 ms after its last shard had gone. In [finding 41](../promise-check.md#the-checks-at-51757b8) a starved client had not sent its close by then, and got four messages again.
The lanes now count the evicted readers whose close is missing or has yet to reach the next owner, and a broker that stops waits up to 10 s for those (`hand_over` in `shutdown.rs`). Its shards have gone by then, so no other client waits.
The cost is a stop that takes 10 s longer if such a reader is frozen or has a full queue. No wait is long enough for every client, and this one still ends within the 30 s that the shipped unit allows a stop.
`a_stopping_broker_has_a_reason_to_wait_until_the_queue_of_pulsar_rs_is_reported` and the case `clients/rust-reader-is-slow-to-answer-a-stop` show the fix.

**Tests.** `what_pulsar_rs_has_queued_at_an_unload_does_not_come_again` and the three after it in `fuzz/src/crossings.rs`, and the cases `clients/rust-reader-with-a-queue` and
`clients/rust-reader-with-a-queue-through-a-stop`. `clients/rust-reader-with-a-queue-through-a-crash` and `clients/rust-reader-answers-a-stop-late` are expected to fail.

## A next owner that freezes

**This is mended.** Nothing was lost.

**How it showed.** In [finding 43](../promise-check.md#the-checks-at-e23c4ba), a shard moved to a broker that was paused 0.1 s later. Two readers had answered the eviction at once, and no connection broke.
The shard had a working owner again after 4 s, but their closes were answered only after 20 s. They then got 3 and 49 messages again.

**Cause.** `forward` in `admin-api/src/owner.rs` gives an owner 3 s to answer a question, and the whole of `wait_seconds` for anything else. So this errand spends all its time on the frozen owner, is never taken to the
successor, and the close is answered with the place unsaved. It does no harm twice, so it could have a question's patience.

In another run the disks were full, and the next owner was then cut off from them. Two closes were answered at the moment that it lost its shards, and the readers got one and three messages again.
By that timing and the code, it answered that the errand had been interrupted, and `relay_one` does not repeat one after that answer.

**Fix.** The errand counts as a question: an owner has 3 s for it, and it is repeated after an interruption.

**Tests.** `a_readers_queue_is_noted_by_the_next_owner_if_the_first_freezes` and `a_readers_queue_is_noted_again_if_its_owner_loses_the_shard_and_a_seek_is_not`.

# The new rules for held messages stalled workers

**Found** by an independent test of [those](an-ack-covered-a-held-message.md) [fixes](an-abort-and-its-nack-never-ended.md), with Java's stock client.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One scan that kept failing paused an Exclusive subscription for 3, 4, 9, 18 and 37 s. | Any conflict doubled the wait, and nothing shortened it. | Only a transaction's conflict with itself counts, and any commit ends that. | `a_message_that_keeps_failing_does_not_pause_its_subscription` |
| After one nack, an Exclusive worker could not fill its open transaction. | It was rewound, and waited at its own hold. | It passes an entry that it was sent and that is wholly held. | `an_exclusive_consumer_that_nacks_passes_what_it_holds_itself` |
| 16,000 scans of other keys waited for a dead worker's transaction. | Keys that were left for later are read again together, and that stopped at a held entry. | That key alone is left behind. | `keys_that_were_left_for_later_do_not_wait_for_a_held_one` |

**What is left.** An Exclusive worker still waits for its own transaction if that holds only a part of a batch, or if the worker has reconnected. To send the rest of that batch would hide a held message from a plain ack again, and that loss was worse.

# The new rules for held messages stalled workers

**Found** by an independent test of [those](an-ack-covered-a-held-message.md) [fixes](an-abort-and-its-nack-never-ended.md), with Java's stock client.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| One scan that kept failing paused an Exclusive subscription for 3, 4, 9, 18 and 37 s. | Any conflict doubled the wait, and nothing shortened it. | Only a transaction's conflict with itself counts, and any commit ends that. | `a_message_that_keeps_failing_does_not_pause_its_subscription` |
| After one nack, an Exclusive worker could not fill its open transaction. | It was rewound, and waited at its own hold. | Undone; see below. | |
| 16,000 scans of other keys waited for a dead worker's transaction. | Keys that were left for later are read again together, and that stopped at a held entry. | That key alone is left behind. | `keys_that_were_left_for_later_do_not_wait_for_a_held_one` |

**Bugs of these fixes**, from a further independent test:

- We let an Exclusive worker pass an entry that it held wholly itself. But a redelivery makes it drop its copy, so its cumulative ack covered the held message, which was lost when the transaction timed out. That fix is undone (`a_redelivery_hides_nothing_that_its_consumer_holds_itself`).
- A quick worker's commits kept resetting the patience that a slow one needed, so that one aborted without end. A commit now resets it only if the subscription has one consumer (`a_quick_workers_commits_do_not_keep_a_slow_one_aborting`).

**What is left.** After a nack or a reconnection, an ordered worker waits for its own open transaction. To pass the held message would hide it from a plain ack again, and that loss was worse.

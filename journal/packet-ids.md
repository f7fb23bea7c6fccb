# A packet ID proves nothing by itself

**Verdict: a held packet ID comes with its message's digest, and a change of a shard's history makes devices release their IDs. It stands.**

## The problem

At QoS 2, both sides take a message under an ID that they hold for a resend. If a shard's state goes back while a device goes on, each side holds IDs that the other has used again, and new messages are confirmed and dropped.
Three patches had each caught one way of going back: [a restore](bugs/a-restore-brought-packet-ids-back.md), [an accepted loss](bugs/an-accepted-loss-brought-packet-ids-back.md), and [sessions older than a restore](bugs/lost-ids-were-released-only-once.md), by the clocks. They missed `cluster skip-absent` and disks that are put back, and they doubled a message that was under way.

## The rule

**What a device publishes.** The topic saves a CRC-64 of the name, the properties and the payload with each held ID. A later connection's `PUBLISH` is a resend only if it matches. That needs no knowledge of any rollback.
It costs one hash for each message at QoS 2 and about ten bytes of state. The edge hashes only a `PUBLISH` under an inherited ID.

**What a device is sent.** Each guest saves its shard's *history*: the roll call under which the owner took over, and how often the generations' numbers have skipped. Every way of going back changes one of them. A guest that returns to another history must release all IDs that are not in use.
A session saves its home's history too, because the lost part may have held whole topics, whose IDs a new topic would inherit.

## Options

| Option | Why not |
|---|---|
| Answer with no session after a rollback. | It drops confirmed queues, and nothing shows that disks were put back. |
| The digest alone, as in the first design. | After a restore, a sensor that sends "door open" under ID 1 each time would lose one, which level 1 stored. So once the numbers have skipped, a resend must also have `DUP`. |
| Require `DUP` after every change of history. | Some clients never set it, and each power cut would then double their messages. A skip is an operator's act, and most likely has lost something. |
| Put the expiry in the digest. | A bridge lowers it for each resend. |
| Count inherited IDs towards the Receive Maximum, as before. | IDs that the device has released in a lost history are never released again, and would shrink its window for good. |
| Delete the three patches. | A cluster at level 1 can save neither a digest nor a history, and a backup of 0.1.0 has guests without either. They stay for guests without a history, in `restores_at_level_1.rs` and `note_history`, and can go with that level. |

## IDs of level 1

An ID that was taken at level 1 has no saved digest. Our first answer was to demand `DUP` for it, and to forget it at the next cold start once its device had been heard.
That [doubled messages after a mere power cut](bugs/an-id-of-level-1-had-no-digest.md), and still lost one when disks were put back.

Now a topic recovers these digests as soon as the level is 2 (`topics/src/operations/held_digests.rs`). The owner that took a message has kept its digest in memory. Any other reads the topic backwards, in stretches that double,
until it has met each ID's newest entry. One search serves all guests, its end is saved, and a device that returns meanwhile is not greeted until it is over. It reads at most twice what was published since the oldest such message,
once, as background reads. The default retention keeps everything, so by default it finds every digest.

**If the entry has been deleted, no cure is possible.** Take a device whose `PUBREC` was lost under 0.1.0, a retention that then deletes its message, an upgrade, and a cold start. The device now sends a `PUBLISH` with `DUP` under that ID.

1. The cold start was a power cut, and this is the resend. To store it doubles the message.
2. All disks were put back. In the lost history the device completed that message and began another, whose first sending was lost. Not to store it loses that one.

Every disk holds the same bytes in both, and none of them depends on the first message's content, so the two `PUBLISH` packets can be the very same. MQTT 3.1.1 cannot refuse a message, and in version 5 a refusal would tell the device of case 1 that a stored message was not.
Promise 11 therefore states a term. Case 1 lies within the assumptions and case 2 does not, so the flag decides. Once the generations' numbers have skipped, history has most likely been lost, and the ID is forgotten.

| Option | Why not |
|---|---|
| Search only when a device returns. | Retention may delete the entry meanwhile, and the device always waits. |
| Have `cluster finalize` wait until no such ID is held. | One scrapped truck would hold it up until its session expired. |
| Hide the digest in a record that 0.1.0 ignores. | It does nothing for the IDs that 0.1.0 took, and after a rollback that release would leave a stale digest beside a reused ID. |

## What it costs

After a cold start, each subscriber at QoS 2 is sent 512 releases of four bytes for each topic. rumqttc hangs up at those until it starts clean. A hand-over skips too, so a client that omits `DUP` can double the message that was under way.
An equal message under the same ID is taken for a resend if it has `DUP`, or if only the roll call has changed. It has the very bytes of one.

## Tests

`mqtt/tests/devices/lost_ids.rs` has each fault at both levels. In the simulator one truck acts as if it had released its messages in a lost history, which catches the planted bug `held-id-proves-resend`. The digest hides the older planted bug `complete-before-release` from the simulator, whose trucks never send one message twice: a search of several thousand seeds did not catch it. `a_release_is_completed_only_once_it_is_saved` now catches it directly. At level 1, which has no digests, that bug would still drop different messages, so the search could be pointed at seeds that begin there. The simulator does not put a topic's state back under a subscriber; the cases `devices/ids-after-*` do.

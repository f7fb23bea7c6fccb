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

## What it costs

After a cold start, each subscriber at QoS 2 is sent 512 releases of four bytes for each topic. rumqttc hangs up at those until it starts clean. A hand-over skips too, so a client that omits `DUP` can double the message that was under way.
An equal message under the same ID is taken for a resend if it has `DUP`, or if only the roll call has changed. It has the very bytes of one.

## Tests

`mqtt/tests/devices/lost_ids.rs` has each fault at both levels. In the simulator one truck acts as if it had released its messages in a lost history, which catches the planted bug `held-id-proves-resend`. The digest hides the older planted bug `complete-before-release` from the simulator, whose trucks never send one message twice: a search of several thousand seeds did not catch it. `a_release_is_completed_only_once_it_is_saved` now catches it directly. At level 1, which has no digests, that bug would still drop different messages, so the search could be pointed at seeds that begin there. The simulator does not put a topic's state back under a subscriber; the cases `devices/ids-after-*` do.

# The broker's time in each entry

**Verdict: each entry carries the time of its append, which feeds and searches by time use. An entry that a takeover recovers expires by the time of that takeover, and no receipt waits for a time to be saved.
The list of recovered entries' own times, which the middle of this entry describes, [is withdrawn](#the-list-was-withdrawn).**
`cargo test -p pulsar clocks::` and the cases of `expiry` show it. [The timeline](stored-time.md) still answers every question about times without a read.

## The problem

The timeline is saved up to 80 ms after an entry is confirmed, and a successor could date the rest only by its takeover. So under a time to live every receipt waited for a commit.
That took two or three trips to storage, [waited for snapshots](bugs/receipts-waited-for-a-snapshot.md) and [came in bursts](bugs/receipts-came-in-bursts.md). A limit that was first set after a crash
[was not applied](bugs/younger-after-a-takeover.md) to the last messages.

## Where the time goes

| Option | Outcome |
|---|---|
| In the message's metadata | Not built. It costs a copy and a second checksum for every publish. |
| A small entry in the state ledger ahead of each turn's messages | Not built. Most turns of a shard have one message, so it doubles the entries. |
| Set by the topic when the send arrives | Rejected. A roll or an absent seat can hold an entry for seconds, and a frame could not have one time for all its entries. |
| **A field beside the checksum, set by the writer** | Chosen. No copy and no allocation: 8 bytes in memory, 6 in a frame and in the journal, 8 in a generation's file. |

All that leaves in one turn has one time, so a later frame can carry it once. It never falls under one owner; across owners the timeline clamps it. A roll dates its unconfirmed entries afresh.

In a file, the top bit of an entry's length says whether a time follows, and the time is mixed into the stored checksum. So a chunk of version 2 is a valid one of version 3, repair can copy undated
entries into it, and the index needs no flag. Only the journal has a second decoder.

**Cost.** Callgrind counted a whole `standalone` (one storage node) over 49,555 messages to 20 topics with three subscriptions, on a busy machine. Before this and [spaced IDs](spaced-ids.md) it took 25,500, 25,500 and 25,900
instructions a message, and after them 26,600 twice, which is about 4% more. Three further runs were overloaded, resent thousands of messages and took 25,000 before, and 25,400 and 37,600 after. By function, about 350 are the time's, mostly for encoding
and decoding it with each entry, and will come again for each further seat. A frame with one time would save those. About 110 were the spacing's, in a function that could not be inlined and has been flattened since.

## The entries that a successor finds

An owner that dies just before a receipt and one that dies just after leave the same disks. In the first case a resend is acknowledged after the outage, and must not be for a message that has expired unseen.
In the second the message must expire on time.

The review proposed that the resend's receipt wait for a commit with a newer time. That alone loses the message: after an outage longer than the limit, the successor expires it before any producer is back.

So the timeline dates these entries by the takeover as before, and a short list beside it (`entries/recovered.rs`) has their own times.

- Once its own time has run out, such an entry is not delivered. It is dropped only when a later message has waited behind it, and an eighth of the limit has passed since the takeover.
- A resend that finds more than an eighth of the life gone strikes its entry off the list, and waits until that is saved. The entry then has the takeover's date.
- A receipt that slow disks have delayed by more than an eighth of the limit waits for a commit too. Under a limit of an hour, that is 7.5 minutes.

## What is given up

- A message's life may begin up to an eighth of the limit before its receipt. It used to begin at its confirmation.
- A resend strikes off the later recovered entries too, since a cursor's floor moves only over a prefix. If another producer's among them had been acknowledged, it lives on by the length of the outage.
  Striking off single entries needs a subscription to drop around them, and then to wait for a pipeline of resends that come one by one. We preferred a late message to a lost one.
- If the outage was longer than the limit, another producer has published since, and the resend comes later than that eighth, it finds its message expired. Before, it had the whole limit to come in.

## A late resend

The successor cannot tell whether the entry had its receipt, so it may not deliver it before a resend comes. It cannot hold the later messages back for long, or those expire unseen,
as they could when a resend had the whole limit. So some resend comes after a later message was delivered. [That one is refused](bugs/a-late-resend-got-a-receipt-for-an-expired-message.md).

## A wrong guess

The first version let a recovered entry's time speak for all before it. But an earlier entry may have been confirmed late, and been acknowledged under a newer time. The list now never goes below the last saved time.

## The list was withdrawn

The list tried to give both answers for disks that cannot tell the two cases apart, and chose between them by a timer. Two wrong answers were left: [a device's late resend was stored twice](bugs/a-late-resend-got-a-receipt-for-an-expired-message.md),
and [a resend prolonged its neighbours](bugs/a-resend-prolongs-its-neighbours.md) although the promise said that they would expire. A message that was safely stored could also be reported as failed.

| Option | Outcome |
|---|---|
| Strike entries off the list one by one | Not built. It mends the neighbours, and makes more resends late, so more are refused or doubled. |
| Every receipt under a limit waits for a commit | Exact, and [measured before](bugs/younger-after-a-takeover.md): the median publish took 7.7 ms instead of 4.2, and sends timed out beside a snapshot on slow disks. |
| **Date every recovered entry by its takeover** | Chosen. In doubt the message is kept. What a broker confirmed in its last 80 ms may outlive its limit by the outage, and promise 4 says so. |

That deleted the list, its two records, the guests' lists, the refusal of late resends with its two workarounds, and the wait of new messages behind outlived ones. It also showed that a receipt which slow disks have
delayed need not wait for a commit: whoever lacks the entry's time goes by the closing of its ledger, which is later than any receipt. So a time to live now costs a publish nothing.

Release 0.1.0's records of the list are still read, and ignored.

The simulator holds the new rule from both sides. An entry that was appended after its owner's last write to the state ledger may not expire until a whole limit after the takeover; the planted bug
`recovered-entry-keeps-its-age` breaks that. An entry whose time is known to be saved must expire by that time. Between the two it accepts either date, where it used to accept the later one only after a resend.

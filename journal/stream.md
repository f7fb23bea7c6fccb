# One stream for the shards that share their seats

**Verdict.** The generations that have one write set share a frame in each turn. It is encoded once and answered once, and a lane has one heartbeat for all its shards.
Where racks and an even load allow, a lane has one set of seats, and so one stream. **This stands**, and replaces [a frame for each node](frames.md).
Barriers stay explicit, and the state ledger commits as often as before; the reasons are below.

    scripts/bench run 100000 --duration 6

## The problem

A lane has 170 shards and takes about 30 messages in a turn, so nearly every message is alone in its shard's turn. It was encoded three times and answered three times, and each answer visited the shard.
Each shard also sent each seat a heartbeat four times a second, which stood in the way of heartbeats of 100 ms. A prototype that could not recover had gone from 62 µs a message to 49, with the store's part.

**The roofline** is what one shard for each lane costs: one encoding, three packets out and three back for a turn, and two visits to the shard for a message, to append and to confirm.

## The options

| Option | Verdict |
|---|---|
| A stream beside the old writer, to which a shard falls back at a refusal, a roll or a broken link | Not built. There would be two ways to confirm, and the rare one would hold all the hard cases. |
| **Streams only.** Each run of tickets in a frame counts its own seats. A striped generation has a stream for each write set. | Chosen. The writer lost its state for each seat. Sending again, on a new link or after a refusal, is one filter over a frame. |
| Any frame is a barrier for every shard that the lane holds | Not built. It needs the node to know what the lane holds, and no promise may rest on a message arriving. A barrier is now 13 bytes in a frame that leaves anyway, and the yardstick has almost none. |
| A heartbeat that lists the lane's shards | Not built. It needs no state, but costs with the shards, and waits behind a long frame. |
| **A hold for each shard, sent when it changes.** Any byte then speaks for all. | Chosen. A shard lets go while it rolls, or a stuck roll would never be taken over. A node tells the holder of a fence. |
| One time for a frame, in place of one in each entry | Not built. It saves 6 bytes of 340, and the journal would need a new kind of record. |

The simulator must catch `refusals-count`, `repeat-leaves-out` and `hold-never-ends`, and the model check the first two.

**What it costs.** A barrier now waits for the sync of the entries beside it. A seat's first news of a generation waits for its watermark, so that travels in a frame of its own.
With more seats than copies, a node gets up to Qw small frames for each set of seats, in one packet.

## One set of seats

Six lanes on five nodes used a stretch of 3⅓ nodes each, which touches four or five. Now each takes three, if no node then gets over 1.15 times its share and no lane loses a rack. Otherwise the stretch stays.

The ring is shuffled every hour, and generations used to follow only as they aged, so a lane would have been on two sets most of the time. It now rolls one busy shard a second onto the new set.
A roll for age waits for the shuffle, so that a shard still rolls about once an hour. No run has lasted long enough to time this.

## What was counted

For each message at 100,000 a second, on all five nodes together. One run each, on a busy machine, where turns are long.

| | Entries | Bytes to the nodes | Bytes of answers |
|---|--:|--:|--:|
| Before (`92a7e8ec`) | 3.6 | 1,105 | 31.6 |
| Streams | 3.7 | 1,105 | 5.1 |
| One set of seats | 3.7 | 1,120 | 1.2 |

## What was timed

**These runs shared a machine with many builds, and none was repeated on an idle one.** The yardstick's layout at 100,000 a second, with data in memory, in three alternating rounds.

| Build | Servers, µs a message | Publish p50, ms |
|---|---|---|
| Before (`dc25a1b2`) | 35.7, 35.1, 32.9 | 4.8, 5.9, 12.1 |
| Streams (`c6584a4e`) | 35.2, 37.4, 27.8 | 4.7, 5.2, 8.4 |
| The same with one set of seats | 31.8, 36.6, 27.2 | 7.1, 4.6, 6.0 |

So the streams' own gain is within the noise, and far from the prototype's 13 µs. One set of seats saved 0.6 to 3.4 µs in each round.

With the flat path and the shared files as well (`67ea1048`), and the shards dealt evenly to the brokers by a patch:

| Shards | Servers, µs a message | Publish p50, ms |
|---|---|---|
| 1,024 | 37.1, 45.5, 35.5 | 2.7, 3.2, 2.6 |
| One for each lane | 36.0, 43.9, 37.9 | 2.1, 2.4, 2.1 |

That is within 4% in each round. In a profile the same share is left in confirming, flushing and sorting.
The median differs by more. The likely cause is that a journal then paused for 1 ms after a commit of four appends or more, which one shard for each lane seldom makes. If so, its extra syncs flatter the 4%.

## The state ledger's commits

We had thought that a message causes several appends. It causes 1.23: its own, and 0.23 of a commit. Commits take about 2.5% of the servers' CPU in the lanes.
Half of them are set by the promise that an ack is saved within 100 ms, which is twelve a second for each busy shard. The rest answer acks that ask for a receipt.

A shard commits every 43 ms on average. So a least gap of 20 ms would save under a fifth of the commits, by arithmetic, and would hold a consumer that awaits each receipt to 50 acks a second. It was not built.
Only a state ledger for the whole lane would remove them, and that is the [rival that lost](speed-first-attempt.md).

## Wrong guesses

- **That the prototype's gain was mostly the lane's.** After the change all of `ledger` is about 3% of the servers' CPU, and it had been about 4%.
- **That the old writer must stay as a fallback.** Without it the change is smaller, and the first 3,000 seeds passed.
- **That a node's connection numbers rise.** They reuse slots. The witness numbers its holders itself, so that what is left on an old connection cannot undo a new hold.

# A stopping broker's shards take turns

**Verdict: each shard of a broker that stops has a turn, which its owner and its successor both compute from its number. Java's ordered consumers are silenced only just before that turn. The balancer's moves have turns too, and an owner invites the claim as soon as those consumers have acked. It stands.**

## The problem

A rolling restart of brokers stalled default Java consumers for 2 to 3 s at each broker, against 0.3 s for Python's. [Java needs 400 ms of quiet before a move](bugs/java-skipped-messages-at-a-move.md). The owner kept that quiet on all shards from the announcement on, since it could not know when the successor would claim which.

## What was measured

Three brokers, default Java, Go and Python clients, and debug builds on a machine with a load of over 100. Each topic gets a message every 200 ms, so the least possible figure is 0.2 s. These are Java's longest silences, in three runs each.

| | The broker stops | It returns, and the balancer moves shards back |
|---|---|---|
| Before | 1.40, 1.41, 1.52 s | 1.94, 2.53, 2.57 s |
| With eight turns, a heartbeat apart | 0.76, 0.80, 0.82 s | 1.81, 2.34, 2.55 s |

**A wrong guess.** We took the whole stall for the stop's. The first measurement covered the stop and the return together, and so showed no gain at all.

The aim was 0.5 s. The quiet itself and Java's backoff of 100 ms add up to that, and both sides act only at a heartbeat. To go lower, an owner would have to invite the claim as soon as all is acked.

## Options

| Option | Outcome |
|---|---|
| The owner holds back each shard that it has not silenced yet. | Not built. A hold that is written late would let a claim come without any quiet. |
| The owner predicts the successor's order. | Not built. Their views of the brokers can differ, with the same result. |
| **A turn that depends only on the shard's number.** | Chosen. The turns also spread the claims out, so successors no longer ration them. |

Release 0.1.0 claims without waiting for a turn. So an owner puts its silence off only at level 2, while a successor always waits.

## The balancer's moves, and invitations

The balancer's moves now have turns too, by their place in the plan, which owner and target both read from the same record. Whether a plan is a rescue, with its faster pace, depends only on its length.

Turns alone cannot reach 0.5 s, since the notice and Java's backoff add up to that. Under load they do worse: some message is always unacked when the quiet begins, so the owner writes a hold, and that puts the claim off for 0.7 s more.

But the notice is only a guess at what an ack proves. So at level 2 the owner writes an *invitation* beside the plan once every consumer that sorts has acked all that it was sent, and the successor claims at once. An invitation overrides the notice and any earlier hold. The owner also commits the acks without their usual delay, or the next owner would deliver those messages again. If the write is lost, the notice and the holds work as before.

To let a successor claim only by invitation would need no shared turns at all. We kept the timer, because a shard whose owner is stuck must still move.

These are Java's longest silences in seconds, with 48 topics for each of the three clients, on cores of their own, for two brokers in turn. They include up to 0.2 s between messages. The first row is a release build, and the second a debug build.

| | The broker stops | It returns, and the balancer moves 40 shards back |
|---|---|---|
| With turns at a stop alone | 0.82, 0.85 | 2.60, 2.50 |
| With turns for both, and invitations | 0.38, 0.51 | 0.47, 0.47 |

Go stalled for 0.3 to 0.4 s and Python for 0.2 s in both. The drill is `clean-stop`.

## No backoff for a consumer that has acked all

An owner did not name its successor to Java's ordered consumers, so that they would back off for 100 ms more. That guards messages that the client is still sorting, and there are none once all are acked. So at a planned move those consumers are now told the address, and reconnect at once and without a lookup.
In one run of the drill each, Java's stalls were 0.48 and 0.40 s before, and 0.39 and 0.32 s after. The two ran on different machines, so the gain is not sure.

**Test.** `a_clean_stop_silences_a_shard_only_just_before_its_turn_and_no_successor_comes_sooner`. The other tests of `fuzz/src/moves.rs` cover the plan's turns and the invitations.

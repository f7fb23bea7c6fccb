# When a lane reads, and when it writes

**Verdict.** A busy lane waits a little, so that more messages share each packet and sync. That saves CPU, and spends much of the gate's slack. **This stands.**

**The problem.** On loopback, sending a packet costs a lane about 7 µs and reading one about 3. A lane that answers as fast as it can pays both for every
message, and a frame and a sync besides. Waiting shares those costs, but the gate allows 10 ms in all, and a lone message must not wait at all.

All figures are from an otherwise idle 32-core machine, with 3 brokers of 2 lanes and 5 storage nodes on 8 cores. Each is one run of a few seconds. Machines of that
kind differed from one to the next by more than some of these options do, so only rows of one table compare.

## Deliveries gather

A delivery has 25 ms, and 500 consumers' sockets carry three times the messages of 1,500 producers'. So deliveries wait up to 11 ms for company, and receipts
never wait for a timer of their own. A connection whose frames find no company, or whose consumer grants few permits or grants them often, is not kept waiting.

## Turns

| Option | 150,000/s: broker µs, p50, p99 | 200,000/s |
|---|---|---|
| Turns 1 ms apart, asleep in between | 32.2, 5.2, 12.7 | 26.3, 7.0, 21.6 |
| 3 ms, seen through | 30.7, 6.5, 13.6 | 24.7, 9.2, 19.3 |
| 4 ms, seen through (three runs) | 29.6 to 30.4, 6.5 to 7.9, 15.2 to 16.6 | 23.9 to 24.5, 9.0 to 11.4, 19.6 to 28.9 |

*Seen through* means: read every client, write to storage, write the deliveries while the disks work, then listen to storage alone until the turn's entries are confirmed,
and send all the receipts at once. A message then waits for one long turn, not for one on its way in and another on its way out.

**The wrong guess** was that long turns would raise the highest rate, by sharing packets. But a producer's socket gets a message only every 10 ms at this rate, so a turn of
4 ms saves one packet in six. And a lane that works three quarters of the time cannot afford to stand idle while the disks sync. Long turns bought 7% of the CPU for
2 ms of latency, and near the gate latency is what is short. Commit `da3e0dc` has that rule.

Long turns do pay at a moderate load, where there is latency to spare and most of the cost is frames, syncs and wake-ups.

## What was kept

`lane/src/traffic/pace.rs` judges a lane's load every 50 ms.

| The lane | Turns |
|---|---|
| gets under 5 frames a millisecond | as soon as anything arrives |
| works about 40% of the time | 4 ms apart, and seen through |
| works two thirds of the time or more | 1 ms apart, or back to back. Each hears storage first, and sends its receipts before it reads any client. |
| has a consumer that sends permits four times in 50 ms | 1 ms apart |

With that rule, on another machine of the kind, three runs had a p50 of 4.3 to 4.9 ms and a p99 of 7.4 to 10.0 at 140,000 a second. On the auditor's `steady`
workload, turns that reach 4 ms at this lower load took the cluster from 87.6 µs a message to 70.9, and the p50 from 3.0 ms to 3.9.

The table's last line came from one hot topic. A consumer gets at most its permits in each round trip, and the trip includes a barrier. With 4 ms turns, 1,000 permits could not carry
200,000 messages a second, and deliveries fell 9 s behind in 9 s.

**A doubt that came too late.** These rules were tuned on one machine, where they leave 2 to 3 ms of the gate unspent. On a slower one the p99 was 10 to 13 ms
from 40,000 to 70,000 messages a second, and [the highest rate within the gate fell to a quarter](measurements.md#on-another-machine).
A turn that shortens when the lane's own publish latency rises is the next thing to try.

How often a storage node syncs is [its own decision](sync-timing.md).

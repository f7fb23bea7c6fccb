# When a lane reads, and when it writes

**Verdict.** A busy lane waits a little, so that more messages share each packet and sync. **That stands, but turns that follow the load do not:** a busy lane now keeps [one beat](#one-beat) of 1.5 ms.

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

## One beat

The rule above put the median at 2.4 to 3.2 times the floor's, and the goal is 1.5. A message waits half a turn to be read, then for the reading, the journals and the receipts before its own.
With the floor's 1.8 ms, that leaves room for turns of 1.5 ms. Short turns used to sleep, so their receipts waited for the next one. Now every turn is seen through, and a receipt leaves when it is confirmed.

The yardstick at 100,000 messages a second on an idle EPYC, one run of 4 s each. The floor had p50 1.8, p99 2.8 and 28 to 30 µs.

| Build | Turn, ms | Least time between syncs, ms | p50 | p99 | µs a message |
|---|---|---|---|---|---|
| Before the stream and the flat path | 1 | 1 | 3.6 | 10.1 | 60 |
| | 1.5 | 1 | 3.7, 4.0 | 10.6, 10.5 | 54, 57 |
| | 2 | 1 | 4.6 | 10.8 | 58 |
| With them, and shared files | 1.5 | 1 | 3.2 | 5.3 | 41 |
| | 1.5 | 0.5 | 2.7 | 4.8 | 45 |
| | 1.5 | 0 | 2.5 | 4.3 | 45 |
| | 2 | 0 | 3.1 | 5.4 | 45 |
| With windows too, on another such machine | 1.5 | 0.25 | 2.7 | 4.9 | 47 |
| ...and all lanes turning together, to share syncs; not kept | 1.6 | 0.25 | 2.7 | 5.2 | 47 |

Deliveries gather for 10 ms, which puts their p99 about 10.5 ms above that of publishes.

**Reading publishers before consumers was not built.** All the reading of a turn takes 0.13 to 0.16 ms at this rate, so no order could gain a tenth of a millisecond. Receipts already leave before deliveries.

Smaller things between the socket and the topics, by profiles on a busy machine:

| Change | Gain |
|---|---|
| Sends, acks, receipts and deliveries coded by hand | Encoding fell from about 0.6 µs a message to 0.25. A send still allocates its body, and an ack its list. |
| Routes in slots, in place of a tree for each connection | None that a profile showed by itself. A connection with one producer needs no allocation, and its route can be prefetched. |
| Prefetching the next connection's state, and the end of a gathering buffer | About 0.3 µs |
| TLS reads once, and not 4 KiB at a time until nothing is left | One system call for each small read, and seven in eight for large ones. A broker still spends about 5 µs more with TLS, of which the cipher is 1.6. |
| A faster CRC32C (`crc-fast`) | Not kept: 31 ns against 34 for 300 bytes, and 0.02 µs for each KB of a batch. Its time in profiles is misses of the cache. |
| etcd is asked for its term only after its log was written | Three idle members and their supervisors fell from 0.18 of a core to 0.13. |

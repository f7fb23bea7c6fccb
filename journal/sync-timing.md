# When and how a storage node syncs its journal

**Verdict.** The thread that reads the sockets also syncs the journal, and under load lets several senders share each sync. **This stands**, but [one sync for each beat](one-sync-a-beat.md) has replaced the least time between syncs.

## The problem

An entry costs a node about a microsecond. A sync costs it about 150: two trips to the device, the wake-ups after each, and a packet to every
broker. A node that syncs as fast as it can does so 3,000 to 5,000 times a second under any real load, so at the target's rates the syncs are nearly
all of its work. Yet a lone message must not wait for a timer.

The figures are from `cargo bench -p storage-node --bench appends`: one node, three senders, 600 generations, 300-byte entries. They are single runs
of 5 s on an 8-core virtual machine whose disk syncs in about 0.2 ms. CPU is microseconds for each entry, for all of the node's threads.

## Which thread syncs

| Entries a second | A thread for the journal: CPU, p50 ms | **The socket thread itself** |
|---|---|---|
| 1,000 | 126, 0.37 | 83, 0.30 |
| 20,000 | 42, 0.41 | 32, 0.42 |
| 300,000 | 4.6, 0.47 | 3.5, 0.53 |

With two threads every batch is handed over and back, and every frame wakes the socket thread although nothing can be done with it yet. Commit
`57e905f` has both designs. The one thread's flaw is that a hung disk would also stop barriers, fences and the witness. So it puts its sockets down for
each sync, and a second thread picks them up if a sync lasts 5 to 10 ms (`crates/drivers/storage-node/src/relay.rs`). `io_uring` was not tried: it needs `unsafe`, and many
container runtimes forbid it.

## When

| Least time between syncs | 1,000/s: CPU, p50 | 20,000/s: CPU, p50, p99 | 300,000/s: CPU, p50, p99 |
|---|---|---|---|
| none | 81, 0.43 | 31.6, 0.40, 1.5 | 3.4, 0.56, 3.4 |
| 0.5 ms | 71, 0.40 | 15.3, 0.67, 2.0 | 2.8, 0.95, 3.5 |
| **1 ms** | 81, 0.43 | 10.8, 0.95, 2.3 | 2.5, 1.36, 4.2 |
| 2 ms | 71, 0.40 | 8.6, 1.58, 3.7 | 2.3, 2.27, 5.2 |

One millisecond takes two thirds off the cost at a moderate rate, for half a millisecond of latency; the next millisecond buys a tenth as much.
It is `tuning.sync_interval_micros`. The thread sleeps through the interval instead of polling, so frames wake nobody.

The interval applies only after a batch of at least four appends and under 256 KiB, which is why the first column does not move. A token bucket on
the rate of syncs was considered and not built: it would also have slowed a single producer that waits for each receipt.

In a whole cluster on 8 cores, with brokers that [space their turns](pacing.md), one run each:

| Least time between syncs | Messages/s | Storage, µs for each message | Publish p50, p99 (ms) |
|---|---|---|---|
| none, against 1 ms | 200,000 | 8.7, against 8.0 | 7.9, 18.2, against 6.2, 12.5 |
| 2 ms, against 1 ms | 150,000 | 10.0, against 11.3 | 8.6, 16.8, against 7.1, 15.8 |

A wrong guess: with fewer, fuller frames from the brokers the interval would be only a delay. Without it latency got worse, since the
extra syncs take cores and disk from everyone.

## How

A batch is one `pwrite` with `O_DIRECT` and `O_DSYNC`, padded to 4 KiB, into a segment that was written out beforehand. Where the file system refuses
direct writes, it goes through the page cache.

Generations' files go through the page cache, and their pages are dropped after each sync. Before that the cache grew without end, and on a virtual
machine every new page is a fault in the host: copying into them was 22% of a node's profile at 200,000 messages a second. In two alternating pairs of
runs of a whole cluster at 150,000 a second, storage took 9.2 and 8.8 µs for each message before, and 8.6 and 7.8 after.

## What is left

The goal was 1 to 1.5 µs for each entry at high load, and it is **missed**: 2.5 µs at 300,000 a second. The thread that takes appends needs 1.05.
Writing and syncing 600 generations' files takes the other 1.4, mostly in the kernel. In a whole cluster, 96 shards in place of 1,024 took storage from 5.4 µs a message to 4.0 at
400,000 a second, and from 8.7 to 6.3 at 200,000.

## Since lanes keep one beat

The interval is now 0.25 ms. A lane sends one frame in 1.5 ms, and a node hears few lanes, so the pause had little left to share. At 100,000 messages a second, 1 ms saved 3 µs a message of 45, and took the median from 1.4 times the floor's to 1.8
([the runs](pacing.md#one-beat)). What is left bounds a very fast disk to 4,000 syncs a second.

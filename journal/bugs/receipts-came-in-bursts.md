# Under a time to live, receipts came in bursts while the disks were behind

**Mended by [the broker's time in each entry](../append-time.md).** What follows is from before that.

**How it showed.** `storage/all-disks-slow` offers 10,000 publishes a second to disks that carry about half of that. With a time to live of a day on the namespace, it had ten seconds without a receipt, although its shards are small.
Each figure is one run on a busy machine. The first two columns are of `928580e`.

| Receipts a second | No time to live | A time to live | The same, with the attempt below |
|---|---|---|---|
| In the worst 10 s, against a floor of 1,000 | 3,138 | 0 | 4 |
| On average | 6,103 | 4,954 | 3,219 |

**Cause.** Under a time to live a receipt [waits for the commit that saves its entry's time](younger-after-a-takeover.md). A shard confirms in order, so that commit is confirmed only after every entry that the shard had queued before it,
and the next commit begins only then. So a shard sends its receipts once for each length of its queue, which in this overload grew to over 20 s. All shards fell behind at the same moment, and so they are silent together.

The metrics of one broker show it. Between 20 and 30 s into the fault its disks confirmed 9,400 messages, and it appended nothing to any state ledger. Between 40 and 50 s it was 25,000 messages, and again nothing.
Snapshots are not needed for this. The test below writes none, has an entry confirmed every 100 ms, and goes 44 s without a receipt.

**An attempt that failed.** We let a commit for which such a receipt waits begin while earlier ones are in flight, at most once in 80 ms. Unlike [an earlier attempt](receipts-waited-for-a-snapshot.md), it could also follow a snapshot that was appended
but unconfirmed, since a small shard writes one after every 8 KiB of changes. Its header then pointed to that snapshot, and trimming still waited for the confirmation. The test below passed, and so did the other tests of `pulsar`.

In the case, which ran on a less optimised build, no two seconds in a row lacked a receipt once 15 s of the fault had passed. But those first 15 s brought only 292 receipts, so it failed as before. Every shard rolls then and writes its queue again,
and a receipt still takes two trips through that queue, one for its entry and one for its time. The change was not kept: it does not mend the case, and the simulator has not tried takeovers with several commits in flight.

**It is open.** Overlapping commits remove the bursts, but not the second trip. For that, a record of times would have to overtake the shard's queue, both in the owner's order of confirmation and on the storage nodes. That has not been built.
Nothing is lost meanwhile, but a send that times out may be stored all the same.

**Tests.** `receipts_under_a_time_to_live_keep_coming_while_the_disks_fall_behind`. `receipts_keep_coming_while_the_disks_fall_behind` is the same without a time to live.

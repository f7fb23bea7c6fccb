# Under a time to live, receipts waited for a snapshot

**Mended by [the broker's time in each entry](../append-time.md).** What follows is from before that.

**How it showed.** We gave one shard 640,000 producer names, and had it write a snapshot of about 150 MB by deleting a topic. Meanwhile Python's client sent one message at a time to another topic of that shard.
Each figure is one run of `ce8e3e9` on a busy machine.

| Trial | No time to live | A time to live of a day |
|---|---|---|
| Slowest publish, on healthy disks | 0.08 s | 0.85 s |
| The same, with syncs of 1.2 s | 8.8 s | Five sends timed out, after 30 s each |
| `storage/all-disks-slow`, receipts a second in the worst 10 s | 2,272 | 0, which fails the case |
| `storage/slow-disks-and-small-generations`, slowest publish | 7 s | 13 s |

**Cause.** Under a time to live a receipt [waits for the commit that saves its entry's time](younger-after-a-takeover.md). A shard has one commit in flight, and a snapshot is one commit, which is appended only as fast as
the lane's window lets it. The shards of `all-disks-slow` are small, and its receipts stop [for another reason](receipts-came-in-bursts.md).

**It is open.** The wait could be left out during a snapshot, but then a broker that died in one would let acknowledged messages outlive their limit. The cure that we see is a record of times which counts although the snapshot around it
is unfinished. That changes the format of the state ledger, and has not been built.

**An attempt that failed.** We let commits that somebody waits for overlap, except with a snapshot, in a build in which every topic waits. `all-disks-slow` still had ten seconds without a receipt.

**Test.** `a_publish_under_a_time_to_live_waits_for_no_snapshot`.

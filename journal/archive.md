# Archiving closed generations in a bucket

**Verdict.** A shard's owner reads each closed generation back from its seats, and threads beside the lanes write it to the bucket as packs and a head. The record loses its seats once confirmed contents say that it is archived. Merging archived generations writes only pages. **This stands.**

    make cases CASES=archive
    OUTAGE_SECONDS=600 make cases CASES=archive/bucket-is-down
    cargo run --profile soak -p sim -- --bucket --seeds 8000
    scripts/bench run 100000 --warmup 22 --duration 20 --init-args "--shards 128 --set broker:bucket=file:///dev/shm/b --set broker:bucket_seconds=22"

**The problem.** Six months of a fleet's records cost sixteen times as much on three disks as in an object store, and a lost node had all its history to repair.

**The roofline.** At 30 ms a request, a reader that asks for 256 KiB at a time gets 8.7 MB/s, so 100 MB/s needs 3 MB under way. A seek of twenty probes has three requests for each. A message is read, checked, sent, sorted and compressed once more, which should take about 1 µs of the 36 that it costs.

## The options

All but the chosen ones were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| How a generation is read | The gathers that feeds use, through a second reader of the owner's. Hedging, racks, stripes and given-up entries come with it. | A request that scans in file order. It is the next step if the processor time matters. |
| When the disks let go | Once a later generation's confirmed contents show the mark, and every byte has been read back. A rebuild then needs no bucket. | At the mark, with a rebuild that lists the bucket. |
| The state ledger | It stays on the disks, with every later generation, and a snapshot moves it on. | Treating it like messages: a takeover would wait for the bucket. |
| A merged volume | Its pages already say which generation each entry is in, so its head only lists those. A cold read takes four requests. | An index of byte ranges: one request fewer, but each merge would rewrite every block's place. |
| A pack's name | Its first entry and a checksum, so a repeated write changes nothing. | A random one, which leaves an orphan at each failure. |
| Expiry | A sweep notes the time in an empty object's name, and a later sweep deletes. | The day of expiry in the name, which a changed retention or a stuck subscription makes wrong. |
| Trims | They wait for the upload, since a restore point needs what was there at its cut. | Letting a full disk override that. |
| Compression | LZ4, in blocks of 128 KiB. The build had it already. | Zstandard, which would need C, and more of the 10%. |

Uploads are paced for each lane, at twice what it writes and 16 MiB/s more. A shard rolls at a phase of its own in the period.

## Figures

SeaweedFS on loopback, behind a proxy that adds 30 ms to each request. Each ran once, on a machine with a load of about 80.

| | |
|---|--:|
| One Python reader, 600 MB in messages of 100 kB, with cold caches | 260 MB/s |
| The slowest of five seeks by time, in those twenty generations, merged | 0.92 s |
| A node is emptied, after 100 MB have left the disks: until `verify` passes; bytes repaired | 0.8 s; 0 |

Neither 183 days nor 3 TB were built. What is left to repair follows `generations_on_disk`, and not the history.

**The main job.** One pair ran on that busy machine, at 100,000 messages a second, with a directory as the bucket. It had 64 shards and a period of 11 s, which gives the rolls and the sizes of 1,024 and 180 s. Both runs held the gate, with a p99 of 9.9 ms. A message took 36.3 µs without the bucket, and 44.8 µs with it and a profiler. In the profile, the nodes' reads took 3.6% and the bucket's threads 3.3%, of which about a third went to growing each pack. That now gets its memory at once, which was not timed by itself.

## What went wrong

- [A copy of the cluster deleted the original's archive](bugs/a-copy-swept-the-originals-archive.md). We had seen that possibility while designing, and dismissed it.
- **Snapshots called for each other, twice.** One that was made to free old generations filled new ones, which then were old. And while trims waited for uploads, the rule for merges asked for snapshots that could free nothing. The simulator showed both, in 58 seeds of 3,000 and then 6 of 6,000.
- A quiet shard's state lay in a single old generation, which counted as not worth a snapshot, and kept every later one on the disks.
- A node never caught up with an archived generation that no holder had any more, although nothing was lost.
- A record cannot gain a field inside a generation's contents, as it can in etcd. The marks are a last field of the contents, left out while there are none.

## What is left

- **Packs are not divided by retention.** A generation's objects stay until its last ledger goes, and a merged one's until its volume does.
- Without merging, etcd and the contents grow twenty times as fast as with hourly rolls. So with a bucket it is on by default, above 256 generations. That is half a day, which spares short retentions the wait for a whole volume. A shard of many topics [now merges sooner](history-in-the-bucket.md).
- A feed's backlog is in the order of time, and a pack was in that of ledgers. [That is mended](packs-by-time.md).
- Once the disks have let go, nothing read the bucket's bytes unless `verify --bucket` was run. [The scrub](scrub.md) now does.
- `standalone` cannot give up archived entries. The console shows no copies for them.

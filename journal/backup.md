# Backups in the bucket, and a second site

**Verdict: every 30 s all lanes stop opening each other's letters, and then note their shards' confirmed ends. With the catalogue, that is a restore point, and the archive has its entries. A restore writes only etcd. This stands.**

**The problem.** No backup could be taken of a running cluster, and three of four restores from live disk snapshots left topics unreadable. The archive has every closed generation, but shards close theirs at different times, so the newest of each would tear transactions.

**The roofline.** An entry reaches the bucket when its generation does: 180 s, and an upload. A restore must read each shard's records and write them to etcd, and need touch no entry.

## The options

The rejected ones were not built.

| Question | Chosen | Rejected |
|---|---|---|
| Whole transactions | One rule: a lane opens no letter, and saves no ack, from its *hold* to its *cut*, and none cuts before all hold. Only transactions, attaches and ack receipts wait, for one round trip. | The first design's three rules: coordinators pause, a number rises in etcd, and every letter carries it. That changes the mail's format, and covers only what is taught to carry the number. Pausing confirmations would let one slow broker stall every publish. Cuts by time need true clocks. |
| A shard that changes hands | The beat is spoilt, and repeated after a second. etcd is read after the cuts, which shows any owner that was deposed. | Letting a successor cut: its predecessor may have opened letters after its own cut. |
| A shard's records | The owner keeps the bytes of its generation's contents, and the keeper uploads them once. | Reading them from a head: an idle shard's open generation is never uploaded, and its last one may have expired. Listing etcd: 460 MB a beat with 2 million topics. |
| The catalogue | The keeper follows etcd, as storage nodes do, and cuts at the revision of that read. | A copy in shard 0, which the rebuild had already rejected. |
| When a point is usable | It is written at its beat, and marked once later cuts show its generations archived. A new keeper takes up the unmarked ones. | Writing it only when usable: a keeper's death would add three minutes to the loss. |
| Open transactions | A restore aborts them, by number. A hand-over does not. | Leaving them open, as a takeover does. A client that outlived the site could commit the half that was restored. |
| A rehearsal's hold | It lies in the rehearsal's own folder, and goes with that. | In the original's folder, which a rehearsal would need the right to write. |
| The new cluster | It keeps its own ID and storage nodes, and a record keeps brokers away until it is filled. | Replacing its record, as a rebuild does, would strand the nodes that had joined it. |

## Figures

Three brokers with two lanes each, 1,024 shards and 20,000 messages a second, against SeaweedFS with 30 ms added to each request. Disks were in memory, and the machine's load was 60 to 90. Each figure is from one run, with `bucket_seconds=30`.

| | 50,000 topics | 400,000 topics |
|---|--:|--:|
| Lost with the site, s | 37 | 37 |
| The restore command, s | 4.5 | 5.8 |
| Until every shard served, s | 13.2 | 14.2 |
| Objects written for 27 beats | 74 | 74 |

Beats are a sixth of the period, so the default period should lose 220 to 250 s. That was not run.
With 400,000 topics, a broker answered a hold in 2 to 4 ms and a cut in 4 to 9 ms, and a hand-over under load took 11.5 s. With 7, 24 and 60 deletions of topics a second, 20, 13 and 11 beats of 20 gave a point.

## How we know

A simulator seed with both billing and a bucket has a keeper; `--backups` makes that all of them. Every entry of the oldest and the newest point is read from the bucket. Up to three points are restored and run as clusters of their own, in which billing first tries to commit all that it ever began, and must then bill each scan once.
The simulated keeper's own requests to the bucket never fail, and its calls are not the broker's. The cases in `tests/cases/backup` cover those.

## What went wrong

- **A restore gave out the original's IDs again.** It skipped generations as an accepted loss does, and so did the original when its etcd was rebuilt after its last point. Three seeds of 600 found it before it landed. A restore now lands a quarter of a skip further.
- [A rebuild of etcd dropped the shards that had just been restored](bugs/a-rebuild-dropped-restored-shards.md).
- The case of a lost site once called two scans torn. Restored again, each had one invoice and its ack: the balancer had moved their shard while the case read it, and the case counted the redelivery. It now counts each ID once.
- We expected SeaweedFS to start in 3 s. It takes one write then, and no other for 15 s.

## What is left

- A shard whose takeover waits [holds up every point](bugs/a-stuck-shard-stopped-the-backup.md).
- A deletion, a growth or a feed's creation that takes a step within a beat spoils it. Hundreds a second would starve the backup.
- If etcd is lost when only some restored shards have been opened, the operator must choose between those shards' history and what the others have taken since.
- Each restore uses one and a quarter of about 240 skips of the generations' numbers, and says how many are left.

# Two regions: a far rack, and a promotion to a restore point

**Verdict.** The third rack lies in the other region, and receipts do not wait for it. Every second the keeper writes a restore point whose newest entries are there. `cluster promote` copies those into the archive, and restores. Home serves only while it hears from the bucket or that rack. **This stands.**

    tests/cases/run target/debug/ledgerline regions
    cargo test -p sim --test regions

## The problem

A lost site cost 3,514 of 31,880 committed invoices in a trial, since restore points trail by minutes. A third rack 70 ms away already had nearly everything, and the commands for a rebuild could serve it. But a seat that is late is left out, and each broker's stream ends at another moment. With one zone cut 0.3 s before the other, 52 of 6,618 transactions were torn. After a pause of the long lines, up to 54% of all receipts were lost, the oldest too.

**The roofline.** An entry is in the far rack half a round trip after its receipt. A consistent state costs a beat and two writes to the bucket, so the loss is the beats' interval and about 0.3 s.

## The options

The rejected ones were not built. Their costs are calculated for 480 MB/s.

| Question | Chosen | Rejected |
|---|---|---|
| How entries cross | As the third copy, which crosses between zones anyway | A replicator for each topic: a second cluster, 2 million more cursors, other IDs, and torn transactions. Tails in the bucket: a second format that must follow rolls and takeovers. A short `bucket_seconds` was measured: with 1,024 shards and 6 s it doubled the CPU, and took p99 from 6 to 34 ms. |
| Who knows that a point is far | The owners. Each lane marks its frames at the cut, and each shard remembers the last generation in which a far seat missed anything. No message's path is touched. | Asking the far nodes for their holdings, which is a survey of every ledger each second. |
| What a promotion believes | Nothing. It reads each entry up to the cuts, or refuses. The owners' word only makes the exported age true. | Trusting the mark. |
| Where far points lie | In a folder of their own, of which three are kept | Among the usual points, whose publishing and expiry would all have had to know them. |
| Who copies | The command, on all cores | The far nodes. They know nothing of buckets, and would need its keys. |
| After a takeover | The predecessor's generations count as lacking until they are uploaded. | Handing the holes on, which needs a stored format. |

## The old home

A marker in the bucket stops brokers that can see it. A home that is cut off cannot, and would go on giving receipts beside its successor. With two places, nobody can tell a cut from a loss.

| Option | Verdict |
|---|---|
| Home goes on, and the manual warns | A frozen or healed home gives wrong answers until its next look. |
| A lease from the bucket alone | Every outage of the bucket would stop the cluster. |
| **A lease from the bucket or the far rack** | Chosen. It is two of three, if the bucket is in a third region. That costs nothing more, since the bucket must be outside home anyway. |

The far nodes keep no record of a promotion, so their word only extends a mandate, and only if it *arrives* in time. To go by when it was asked for was the first idea, and lets an answer from a restarted node revive one. The lanes compare the clock themselves, so a broker that thaws hangs up in its first turn.

The price is that a bucket in the far region makes that region's loss stop home after 15 s, until an operator removes the setting. And a broker cannot start while the bucket is down.

## Figures

The far rack was 70 ms away, the bucket was SeaweedFS with 30 ms added, and disks were in memory. The builds had `opt-level` 1, on a machine with three to five times as much work as cores. Each row is one run. No transaction was torn in any, and the loss was never more than the age that had been exported.

| Before the loss | Shards | Lost, s | Copied | Served after, s |
|---|--:|--:|--:|--:|
| The long lines pause for 3 s, and later one zone is cut 0.3 s before the other | 32 | 0.7; 0.8; 2.9 | 1 to 3 MB | 28.6 to 29.5 |
| 20 MB/s, which the machine could not carry: publishes took up to 4 s | 1,024 | **4.6** | 625 MB | 42.8 |
| The same, and the long lines had paused for 2 s, ten seconds earlier | 1,024 | **13.1** | 364 MB | 50.9 |

Scheduled ahead of the other work, with 1,024 shards and 10,000 messages a second, the exported age was 1.3 s at most. **The gate was missed** in that run, with a p99 of 21.6 ms. The same build without a `far_rack` had 23.2 ms, so far points cost nothing that shows, but the gate needs a release build.

So no promotion with 1,024 shards has yet been within its 3 s. The last row has a cause of its own: after a hole, every shard must roll and upload before any point is far again. That takes as long as to upload all that is open, which is up to three minutes' traffic. Sending the far seat what it has missed would be quicker, and was not built.

## What checks it

A third of the simulator's seeds with backups have a far rack. At each far point, and again before every later beat, a promotion runs against copies of the far disks after a power cut, and each entry is compared. One promoted cluster then runs billing to its end. The planted bugs count a frame when it is sent, ignore a hole, and trust a predecessor. The seeds caught all three, but the last two took hundreds, so in CI a unit test has those. The mandate has a model of its own, with two more. The simulator's lanes have a mandate for good, so only the cases show that a lane obeys it.

## What went wrong

- A promotion looked in the far rack for a volume, whose number is later than those of the old generations that it stands for. It would have refused, after ending the original. One seed in eighty with a far rack found that before it landed.
- `cluster init` puts gateways on the members' machines that have no broker, and so made the far region's the service URL. The manual now names the gateways.
- With a standby on one machine, the command started every node that had no pid file. One that had been started by hand held its ports, so the command ended with an error, although the promotion was complete. It now leaves a node that answers as it is.
- The first keeper let a far point that could not be written stop the usual ones too.

## What is left

- One machine copies what has not been uploaded. At 480 MB/s that is 43 GB, which needs 12 Gbit/s each way to be done in half a minute.
- The copies are laid out by ledger, so a feed that is far behind reads those generations slowly.
- A point takes about 5 bytes for each active topic, and far points were not run with more than a few thousand topics.
- When the keeper's broker dies, its successor takes up to 15 s to begin. The age shows that.
- The far rack is one copy. If a disk there fails together with home, the shards that it held fall back to nothing better than the usual restore point, and so does the whole cluster.
- A far node that has joined since the newest far point is unknown to a promotion. It could renew mandates only if home alone reached it, and had reached the bucket since it joined.

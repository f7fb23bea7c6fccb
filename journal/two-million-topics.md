# Two million topics come online

**Verdict.** Every topic still has a record in etcd. A keeper compacts its own file, nothing may grow while saving lags, and creations share their reads and their transactions. A large namespace is deleted by shard. **This stands, for now.**
The rival, in which only the shard records a plain topic, attaches five times as fast, but was built only as far as its attach.

**The problem.** On 40 brokers and 80 storage nodes, two million producers asked for new topics. The first 556,000 attached in 35 s, and only 41,000 more in the next four minutes, while etcd went on creating them.
No attach is answered until two *keepers*, the storage nodes that copy the catalogue, have saved its record. A keeper whose file had doubled read the whole catalogue from etcd again, and saved nothing meanwhile. Four of five began that within 3 s.
Their pages competed with creations that nobody was waiting for any more, and one failed page started a snapshot from nothing.

## The stall

| Change | Why |
|---|---|
| A keeper compacts its file from the file itself, a megabyte at a time, and saves between the steps. | etcd sent each keeper 526 bytes for a name of 200, and now sends 344, which is the watch alone (`metadata/copies-grow-without-rereading`). |
| The keys are sorted out in up to eight parts. | A node then holds an eighth of a large catalogue in memory. A set of 64-bit hashes would be smaller still, but a collision would drop a record. |
| A failed page is asked for again, and the watch runs beside the snapshot. | etcd keeps a minute of history, so a snapshot that took longer could never be followed on from. |
| What is not saved yet is kept by key. | It was a queue of 65,536 answers, whose overflow began a new snapshot just when the disk was slow. |
| A broker lets nothing grow until what it wrote half a second ago is saved. | The gate's 192 places were given back before the wait for the keepers, so they bounded nothing. |

A node that restarts goes on with its file too, if etcd still remembers the file's last write, which it does for a minute or two. Among 5,000 long names a restart then made etcd send 0.2 MB and not 1.5 (`metadata/copy-is-resumed-after-a-restart`). It goes on from that write and not from the file's version, since a store that was resumed from a snapshot of its memory may have gone back to between the two.

A thread for the compaction was rejected. A copy can end at any moment, and the next one would have shared the draft's name with a thread that still writes it.

## What a new topic costs etcd

Two million in a minute are 33,000 a second, which leaves a member of three cores 90 µs for each. Every member applies every write on one thread.

| Change | Why |
|---|---|
| A batch sends a read once, however many of its transactions make it. | Each question also read the roll call, the term, its namespace, its watchers and the last deletion. That is now two reads for a topic, where the trial at full size had counted 18. |
| A committer repeats a group whose stripe another broker has moved. | Before, all 60 authors of that group read again and queued again. |
| It keeps a stripe that has served it, writes to up to six at once while it meets nobody, and backs off otherwise. | One group for each round trip capped a broker near 7,000 a second, by calculation. Near the quota it writes one at a time, so that the quota is passed by no more than before. |
| Creations without a schema wait at the gate by themselves, 768 at a time. | They were charged for the largest schema, and kept the questions about existing topics waiting. |
| A keeper rests after a save, for 2 ms times the root of its writes. | Each save is a write of which every broker hears. |

These were measured only together, so what each gains by itself is not known.

## At full size, 28 brokers of 42 starved

On [42 brokers with TLS](full-size.md#the-first-run-of-the-code-for-020), 690,000 of two million topics attached. For 25 s they came at 20,000 a second, and then at 1,000, while etcd went on creating about 8,000. There were three causes.

| Cause | How we knew | Cure |
|---|---|---|
| A third of the brokers held all 32 stripes. A broker that wins every race has no conflict, and so never gave way. | After 30 s, 14 brokers had 17,000 to 45,000 topics each, and the other 28 had 700 to 7,000. We take the 14 to be the callers of one member, whose CPU was half the others', but did not record who called which. | A broker watches how many stripes move, and narrows to one and pauses while nearly all do (`stripes.rs`). |
| The starved brokers' queues grew longer than the 20 s for which an attach waits. Every turn then went to a client that had been sent away. | etcd's database kept growing, and the brokers' topics did not. | A creation leaves the queue after 5 s, and the lane asks again if its client is still there. |
| Three racks had 15 keepers, and etcd sent every topic to each. | It sent 18 events for each topic. | There are over twice the ack quorum in all, and an ack quorum in each rack. That is six in three racks, and five in one as before. |

The rule for the stripes was chosen in a model of the store, which is its test. The figures are groups written in ten seconds, of at most 8,000, when a call takes 20 ms.

| A stripe counts as spare once it has not moved for | 6 brokers | 12 | 42 |
|---|--:|--:|--:|
| Half a second, and a conflict moves all of a broker's stripes | 2,600 | 3,100 | 5,900 |
| **Three of the broker's own rounds, and a conflict costs only its stripe** | 5,200 | 4,900 | 6,000 |

With all three cures, two million attached in 112 s, so what each gains by itself is not known. With the second rule, a broker whose calls take twice as long writes 0.37 of what a quick one does. A stripe for each broker would end the conflicts, but every broker reads all stripes, and the quota's overshoot would grow with the cluster.

## The rival

In the rival, an owner records a plain topic in its state ledger and asks nobody. Commit `8935162c` has its attach, and the next commit removes that. It lists, counts and deletes nothing, so its figures are the most that the design could gain.

Each figure is one run of a debug build, with six brokers, six storage nodes and three members on ten cores at real-time priority, on a busy machine. The topics are sources of a feed.

| Attaches a second; µs of all three members for each | 50,000 topics | 200,000 | 600,000 |
|---|--:|--:|--:|
| With the stall mended | 17,000; 248 | 20,000; 231 | not run |
| **With creations in bulk** | 32,000; 102 | 36,000; 107 | 32,000; 131 |
| The rival's attach | 105,000; 4 | 216,000; 1 | 164,000; 2 |

The bulk runs used 7.6 to 9 of the ten cores, so they do not show where etcd itself ends. With 40 brokers and one member on those cores the rate was 22,000, and the brokers took 5.5 cores.
Two million attached without a stall in 114 s, at ordinary priority under a load average of 140. etcd then had 231 MB in its database and 1.0 GB in memory, and each keeper's file had 116 MB.
By calculation a member needs about 40 µs for a topic, so three cores should bring two million online in 35 to 45 s. **At full size that was wrong by a factor of three.** `TOPICS=2000000 tests/cases/run BINARY metadata/fleet-comes-online` repeats it on one machine.

**Why the slower one is kept.** The rival wins by far on this one figure, and we did not find a way to finish it that is both small and right:

- A name is either a plain topic's or a partitioned one's. One guarded write decides that now. In the rival, each creation of a partitioned topic must first fence the owner of its plain name, and wait for a lease.
- A listing, a pattern, a feed's declaration and every question whether a topic exists would have to ask the owners, and would fail while any shard is stuck. Watchers would need a stream from every lane.
- Each shard would need its own part of each namespace's quota, and a way to borrow.
- A producer with a schema must ask the catalogue all the same, and so does every stock client that asks for a topic's partitions. Such fleets would keep about half of the cost.

If the run at full size misses its minute, there are two cheaper steps first. A creation could skip its first read, and a group could guard against deletions once instead of for each topic.

## Deleting by shard

A namespace's topics went at 190 a second, since each took the five steps of [a deletion](admin-api.md) by itself. A *clearance* takes the same steps once, with the shards in the place of the partitions (`control/src/changes/clearance.rs`).
Its record is an ordinary deletion's, under the namespace's name, so the janitors, the copies and the restore points needed almost nothing new. While it stands, nothing in the namespace can grow, and so topics can be forgotten 116 to a transaction with one guard each.

We first meant to leave out the holds, and have each shard delete all that it had of the namespace. But a restored etcd can bring a decided record back, and that would have deleted the topics that were made since. With holds it finds nothing.

200,000 topics went at **27,000 a second** on the ten cores, and at 17,000 on the busy machine. The pace of deletions now grows with the quota, or it would have allowed 5,000. The simulator has a drill for it, and catches two planted bugs.
With 30,000 topics we also killed the author, another broker and etcd in its middle, five times in all. Each time either all the topics stayed or all went, in the list, in the quota and at the owners.

Topics with schemas of their own are far slower, since each has several records, and the pace counts their schemas. They went at 167 a second, because the namespace's leftover schemas were forgotten one at a time. They now go at 1,700.

## Schemas at this size

| 100,000 typed producers, on the busy machine | As sources of a feed | Each with its own schema |
|---|--:|--:|
| Attaches a second | 12,300 | 7,100 |
| Bytes that etcd sent for each, to six brokers and six keepers | 480 | 8,360 |
| All six brokers' memory; etcd's, in MB | 752; 115 | 930; 355 |

A feed's sources share one schema, so [the mirror](schemas-without-etcd.md) does not grow with them. Otherwise it takes about 300 bytes for each topic in every broker. For two million topics that would be 600 MB a broker and 5 GB more in etcd, and etcd would send 330 brokers 450 GB.
So a typed fleet of that size needs a feed, as the manual now says. Storing each different schema once in etcd would cut most of it.

## A broker dies among two million topics

One of six brokers was killed with 312,000 topics, at 20,000 messages a second through a feed. It was a debug build, on twelve cores at real-time priority with its clients. All shards were served after 0.83 s, and the longest publish and delivery took 2.2 s. Every message was verified.
That meets the aim of 3 s for all topics, and misses the aim of 0.5 s for busy topics and feeds, which cannot be served before their shard is loaded whole. Nothing was changed for it, and the profile is flat. The 7.2 s of release 0.1.0 were measured on four cores, so the two do not compare.

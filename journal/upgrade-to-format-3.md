# The upgrade to format 3: convert the metadata in place, and let everything else name its version

**Verdict.** The members convert etcd's records in place, under `meta --upgrade`, while the cluster is stopped. No message is moved: state entries, batches and chunks name their versions, and each generation's record
names the format that it was opened under. Records may gain last fields without another migration. **This stands.**

**The problem.** Checksums in every record, the broker's time and spaced IDs all changed what is stored, and the data of `e6206ed` and `dafac1f` had to open under the same IDs. Staying compatible node by node had
already cost the servers late checksums, a search for unindexed vacancies and two old requests.

## The options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Rolling or stopped | Stopped. The cluster's record is converted first, which stops any old node that still runs. | Rolling keeps both layouts in every server. |
| Who converts | The members, each with guards on what it replaces. They have the credentials, and must step through [etcd's releases](etcd-release.md) anyway. | A command over the network needs members that serve a store which they cannot read. |
| In place or afresh | In place, after a copy of the directory. A record's first byte is its progress. | A new store starts its revisions again, and storage nodes remember one. |
| Telling old generations | A field in each record. | One boundary for each shard would have to follow imports, restores and merges. |
| Later fields | Zeros at a record's end are dropped, and supplied on reading. | Optional tails alone: a guard on contents needs one encoding for each value. |
| The storage directory | Not restamped, since nothing in it is converted. | |

**Revisions have meanings.** A limit is suspended if its revision is from before a restore, so the conversion writes that down. The revision of `limits-changed` is how storage nodes notice a restore, so that
record is left alone. And a record that failed its old checksum must not get a good one.

## Figures

`dafac1f` wrote 53,000 topics in 1,024 shards, with Java's and Python's batches and chunks: about 70,000 records. The machine was overloaded, so these are single rough runs, with both steps of etcd.

| | The upgrade |
|---|--:|
| Pages of 64 records, one write at a time, three members racing | 43 s |
| Pages that grow to 16,384, eight writes at once, and a member that loses waits | 21 s |

The three changes were not timed apart. etcd counts every key after a page, so small pages would take quadratic time. After the first run every message, ID and ack was checked. After the second only Java's were,
before the run's time was up. A small cluster takes 4 to 12 s.

## What went wrong

- An upgrade that had been undone left an empty backup folder, and the next took that for its backup. It now copies whenever nothing has been converted yet.
- Without credentials, the command waited two minutes for secured members. It now refuses at once.
- `cluster up`, just after a kill, started a member whose port was still held. A dying process has lost its command line by then, so it looked gone. That cause is inferred from one failure; `up` now waits for its last thread.
- The upgrade at first began on etcd 3.5. If a member's replacement was the last thing that 3.4 had done, 3.5 applied it again and listed the new member as removed, which 3.6 then obeyed: it panicked, or healthy members set their data aside.
  The upgrade now begins on the data's own release, and writes with it. The fixture `dafac1f/rejoined` holds that. Without 3.4 installed, the danger remains.
- `e6206ed` itself garbled a chunked message in one of two tries to write its fixture, before any upgrade. The fixture is the other try.

Kills were tested, at every sync of standalone, at growing delays in a cluster, and at every request to a store. Power cuts were not.

## For the rebuild

Nothing of it is built. Its model should take the nodes' surveys one at a time: a node that has not answered yet can still drop a copy that repair has moved to one that has. It should also let the lost node
return before a second rebuild, with contents of a higher number and an earlier roll call.

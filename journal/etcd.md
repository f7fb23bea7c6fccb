# etcd as the metadata store

**Verdict.** etcd is the metadata store, and many shards share each of its transactions. **This stands.**

## The problem

Shards need compare-and-swap, linearizable reads and watches from something small, replicated and trusted. It is not on the path of
a message, but it is on the path of every takeover.

## Which store

| Option | Verdict |
|---|---|
| **etcd** | Chosen. 14,600 transactions a second on our machine is ample once work is grouped, and it is packaged everywhere. |
| ZooKeeper, Oxia, our own Raft | Not built. |

Its trap: with the leader down, an emptied or rolled-back member and a lagging one formed a quorum, and lost 100 of 200 acknowledged
keys. See `etcd-members.md`.

## One meaning, two stores

Each request is written once, as an `async fn` over a trait with one method, `transact`. etcd implements it, and so does a `BTreeMap`
whose futures are always ready; the simulator uses that one. One contract test runs on both, and compares what their watches saw.
Explicit state machines for the requests of several steps (trim, registration) were considered, and would have hidden three-line loops.

## Sharing transactions

A batch is whatever queued up while two others were in flight, so nothing waits on a timer. Each swap is a nested transaction with its
own guard. **350 closes take 4 transactions and 41 ms, and reading the 350 shards' closed generations 9 ms more** (three members,
development build, busy machine). What etcd made us learn:

- The limit of 128 operations counts a transaction's own plus those of its largest child.
- All nested guards are judged before any operation runs. So two swaps of one key never share a batch: both would pass.
- A transaction with a child always goes through the log. Reads are therefore kept flat, and in a queue of their own.
- A put under an expired lease fails its whole transaction. Leased puts never travel with swaps.

## Metadata that is empty, foreign or has gone backwards

To check a reply is too late, because the write has landed. So every batch is guarded by the cluster's settings, and by a *clock* key
that every write touches, which must be at least as new as this process has ever seen it. A process that has just started has seen
nothing; there the storage nodes stand in, since they hold generations that old metadata has never opened, and they drop nothing until
they have checked all that they hold. **Not noticed:** a rollback, while every node was down, to a moment since which no generation that
holds data was opened.

## Failover

One member is used at a time, with `require-leader` and a 750 ms timeout that doubles while nobody answers, or while the
member answers slowly. A write is never sent twice
by the client: a swap that applied and was then overtaken would come back as "lost". Measured from the fault to a write that is seen on
the watch: **0.77 to 0.80 s**, for a killed and for a frozen member, in six runs. A broker that only watches probes its member every second.

## Watches

At first a broken watch always started from a fresh snapshot. Resuming seemed to save little, since brokers watch about 1,200 small
records, and the snapshot is needed anyway for a compacted history. That was wrong at 1,000 nodes ([growth.md](growth.md)). A watch now
resumes from its last revision, after a read has shown that the store has not gone backwards. etcd compacts every minute.

## The client crate

`etcd-client` needs `protoc` to build. Asking for an installed one would break a plain `cargo build`, and our own gRPC messages would be
a client to maintain. So `tools/protoc` runs the one that the crate `protoc-bin-vendored` carries.

## With 46 hours of history

We made about 72,000 real closed generations by rolling all 1,024 shards every second for 85 s, under 50,000 topics. A record then had about
22 ledgers, against Harbormesh's 50. Three members, 8 storage nodes and 4 brokers shared one busy machine.

| | |
|---|---|
| etcd's database; a member's memory | 113 MB; about 550 MB |
| All three members ready after a stop | 2.7 s, and 7.4 s in another run |
| Storage nodes ready, with 27,000 generations each | 2.5 s, and 5.0 s |
| Brokers ready | 0.3 s, and 1.0 s. They watch no closed generation. |
| A broker with a quarter of the shards (12,500 topics) killed, until the last is served again | 0.15 s; 0.34 s while the storage nodes' CPUs were saturated |

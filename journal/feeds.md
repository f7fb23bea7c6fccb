# A feed is a ledger of pointers in each shard

**Verdict.** A feed has one partition in each shard. It is an ordinary topic, whose entries point at those of the shard's sources.
A pointer is appended right behind its entry, so both share one sync and one recovery. Cursors, snapshots, merges and repair needed nothing new.
A feed over 500,000 topics costs 30.9 µs a message, and ordinary subscriptions to 3,750 topics cost 30.6.
**A backlog drained at 2.5 times the live rate, where we wanted 3, and cost the nodes 22 µs an entry, where a trial had promised 1.7.** Two causes are mended, but that is not measured. **It stands.**

    tests/cases/run BINARY feeds
    cargo run --release -p drills -- feed-backlog --feed-backlog-seconds 90
    git checkout 96007705 && cargo bench -p storage-node --bench gather -- --layout fresh

## The problem

Harbormesh has a topic for each vehicle, and three services that read them all. With a pattern, the client makes a consumer for each topic, and the broker a cursor. Stock clients failed at 50,000 topics.

## An index, or a second copy?

A copy is read in sequence. An index sends the node to thousands of ledgers at once. We said beforehand that the copy wins if the index costs more than 0.1 reads or 5 µs an entry.

The trial stored 3 million entries of 300 bytes, with 1,950 topics to a shard, and read one shard back from a cold disk. Each figure is one run on a busy machine: reads, bytes and µs of CPU for each entry.

| | Open generations | 192 entries a request | 1,024 | 3,400 |
|---|---|---|---|---|
| A second copy | 38 | 0.010, 642, 0.67 | 0.006, 371, 0.47 | 0.005, 327, 0.49 |
| | 614 | 0.013, 479, 0.87 | 0.009, 338, 0.73 | 0.009, 314, 0.67 |
| **An index** | 38 | 0.018, 3,237, 4.99 | **0.005, 837, 1.74** | 0.003, 471, 0.92 |
| | 614 | 0.017, 504, 1.76 | **0.012, 368, 1.45** | 0.011, 328, 1.15 |
| An index, from a repaired copy | 38 | 0.430, 40,892, 56.9 | 0.092, 20,456, 22.9 | 0.028, 7,015, 8.15 |
| | 614 | 0.040, 7,508, 9.07 | 0.007, 1,472, 1.95 | 0.003, 625, 0.95 |

The index wins because [a node's files](shared-chunks.md) are slices of time: entries that arrived together lie in one file, whatever their topics. `Gather` asks for them all in one request, and a feed reads at least 1,024 ahead.
Repair copies one ledger after another, which loses that order. Nothing records which holder has the original, so a reader cannot prefer it. That is the first thing to try if this matters.

## What the trial missed

In a cluster on a quiet machine, 90 s of 28,800 messages a second on 50,000 topics drained at 2.49 times that rate, with a publish p99 of 4.6 ms. That is one run, and an hour's backlog was not tried.
The trial chose the size of its requests, and took no publishes meanwhile. A profile of the real thing showed two costs, each paid again for every gather, which [the background window](background-window.md) keeps small.

| Cost | What a node does now |
|---|---|
| Over 40% of the nodes' CPU went on looking through all that the shard had in memory. | It touches only the slots of the ledgers that are wanted. |
| They read 9.8 GB to deliver 0.4 GB, since each gather wanted a little of the same pieces. | It keeps the pieces that gathers have read, up to twice `buffer_bytes`. |

Run the drill again before trusting either. No test is expected to fail, since only a rate would show this.

## What subscribing costs

A client sees only partitions, and 2 million topics take 1,024. `feeds/as-wide-as-the-fleet` has that many, with no topics behind them. It times a whole process, from its start. One run, on a busy machine:

| | One topic | The feed |
|---|---|---|
| Go | 0.0 s, 25 MB | 0.4 s, 75 MB |
| Python | 0.1 s, 34 MB | 0.4 s, 62 MB |
| Java | 2.0 s, 128 MB | 3.3 s, 182 MB |

We wanted 3 s and 100 MB. Java meets that only if the JVM's own start and memory are left out.

## What we rejected

| Option | Why not |
|---|---|
| A stamp in each entry, and pages of the index written later | This was the plan. It saves some 20 bytes an entry, but the feed's offsets would need a chain of their own, which every merge and repair must then know about. |
| Appending the pointer once its entry is confirmed | No pointer could dangle, but every delivery would wait for a second sync. |
| A number of partitions that the user chooses | A pointer would cross to another shard and broker, so it could not share its entry's sync or fence. |
| A count of pointers for each source, to know what to keep | A quiet topic would cost something. Two milestones in each partition do it, and keep entries for up to twice the lag. |

## What follows

- **Recovery keeps a prefix of each ledger, and not the same one.** So a takeover gives a pointer to each recovered entry that has none, and makes void each pointer whose entry is gone. Neither had a receipt.
- **A pointer can outlive its entry,** once every subscription has acked it. Readers pass over it. At the feed's end it is made void, or a reader would wait for the last ID for ever.
- **A source can be trimmed one round of housekeeping later than its feed.** If a reader's place has held the feed for two minutes, that is beyond the simulator's patience. One seed in about 26,000 fails so.
- **Clients join chunks by their UUID, and ask for schemas by the topic that they subscribed to.** So the broker puts the source before each UUID, and sources share one list of schemas.
- **A client makes a lookup for each shard,** which is slow [while its URL names a dead broker](bugs/a-dead-broker-in-the-url.md).
- **Older partitioned topics may end in `*`.** They keep their shards, and patterns now leave them out. The console shows the wrong shard for them.

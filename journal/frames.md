# A turn's appends travel as one block of bytes

**Verdict.** A lane encodes its shards' appends straight into one buffer for each node. The node reads them in place, and copies each one's record into its journal as it came.
By itself that gained nothing that the clock could show. **[The stream](stream.md) has replaced it**, and keeps its layout. Two small changes beside it did gain: deliveries go on gathering when an ack arrives, and etcd is asked less.

    scripts/bench run 100000 --duration 6

## The problem

Under load nearly every message is alone in its shard's turn, so it is three appends. Each had a list of its own on both sides, and on the node a copy of its payload and a second encoding for the journal.
In a profile of a third of the yardstick, on a busy machine, the journals' own code took 12% of all CPU, and the lanes' `ledger` about 4%.

## The options

| Option | Verdict |
|---|---|
| One stream for the shards that have the same seats, with one queue and one reply for a frame. A shard leaves it at a refusal, a roll or a broken link. | Not built. It needs a second way to confirm beside the `Writer`. By the profile, all that it would save beyond the next row is `flush`, `on_taken` and `on_appended`: 2% of the CPU. |
| **One frame for each node, and the `Writer` as it was** | Chosen. It serves striping and any seats. Only the representation changes, so the fixed seeds keep their fingerprints. |
| A new kind of record in the journal | Not needed. An append ends with a record in the journal's own layout, and a refused one is simply not copied. |

A large entry is now copied once more on each side. The node's copy goes when the store keeps frames whole.

## What each step gained

The yardstick's layout at 100,000 messages a second, on an idle 32-core EPYC. Each row adds to the one above. The builds ran in turn, in three rounds of 6 s. The host kept the cores waiting in the first round.

| Build | Servers, µs a message | Of which storage | Publish p99, ms | Delivery p99, ms |
|---|---|---|---|---|
| `dafac1f` | 67.5, 62.2, 62.5 | 16.2, 16.2, 16.5 | 43.5, 20.1, 10.4 | 58.9, 28.9, 19.8 |
| Format 3, with no search for checksums | 67.0, 62.0, 56.7 | 18.3, 16.9, 15.1 | 34.8, 11.3, 10.9 | 48.6, 20.7, 19.7 |
| Frames | 67.5, 61.0, 56.7 | 17.8, 16.3, 15.4 | 30.5, 10.4, 9.7 | 41.2, 19.8, 19.3 |
| No flush for an answer that confirms nothing | 67.0, 59.3, 57.0 | 17.6, 15.4, 15.5 | 28.5, 9.9, 9.4 | 38.9, 19.6, 19.5 |
| An ack no longer ends the gathering | 63.4, 53.2, 49.2 | 17.8, 15.2, 14.2 | 44.3, 10.4, 9.3 | 66.6, 22.9, 22.0 |
| Deliveries gather for 8 ms, and not 11 | 62.0, 60.4, 53.2 | 17.3, 16.5, 14.8 | 32.5, 12.0, 9.5 | 48.4, 21.1, 19.3 |
| etcd's quorum is read twice a second, and not twenty times | 55.5, 51.1, 58.8 | 15.7, 14.6, 16.5 | 12.5, 10.0, 9.7 | 22.3, 19.7, 18.7 |
| Fat LTO with one codegen unit; not kept | 57.3, 52.3, 52.9 | 16.2, 15.0, 14.8 | 10.9, 9.7, 10.6 | 20.6, 19.5, 20.1 |

One build varies by 5 µs from run to run, so only two gains are sure. The gathering saves 4 to 8 µs at 11 ms. We gave part of that back, since a delivery p99 of 22 to 23 ms leaves too little of the gate.
etcd's own share fell from 3.4 to 2.1 µs in every round. Fat LTO showed no gain, and makes the build several times longer.

## Wrong guesses

- **That allocations were the cost.** The allocator led the node's profile, but its time was misses of the cache, and those only moved. Each append still visits its generation's buffer, whose lines are cold after every sync. Only a store that leaves frames as they came avoids that.
- **That CPU can be compared at a fixed rate to a microsecond.** A lane sets the length of its turns from its own load, and at this rate it is where turns shorten again. So a small difference in load may feed on itself. That is a guess; fix the turns when timing a small change.

# Power cuts, and an outside check of every promise

Written by a reviewer who wrote none of the code.

## The problem

A killed process leaves its page cache behind, so no test on one machine shows that a sync was done. And the simulator's
clients behave as their author believes that clients do. This check uses real power cuts and real clients.

## Method

Twelve separate virtual machines: 3 etcd members, 5 storage nodes, 3 brokers, and one for the clients. A power cut kills a
machine's processes and drops what they had not synced. A fault came every 6 to 8 s, drawn at random. Nodes came back after
1 to 9 s, so faults often overlapped. In each round only one storage node and one member had bad disks, which is the promise.

Three recorders ran at once, at about 10,000 messages a second in all. None uses Ledgerline's own code.

- **The auditor** (official Java client) records every send, receipt, delivery and ack receipt, on 340 topics with all four
  types of subscription. It then reads everything back and checks the history.
- **A feature recorder** (Java) does the same for delays, chunks, partitions, acks inside batches, cumulative acks, seeks,
  unsubscribing, fenced producers, retention, deleted topics, and producers that several threads share.
- **A Go program** publishes in six ways in which Go applications do, and reads back. It joined in round C.

## Results

| Round | Commit | What is special | Faults | Messages | Ack receipts | Longest stall | Lost, doubled or out of order |
|---|---|---|--:|--:|--:|--:|--:|
| A | `da0b9f9` | | 48 | 2,937,724 | 6,526,290 | 6.8 s | 0 |
| B | `da0b9f9` | Bad disks | 57 | 3,477,858 | 6,069,594 | 35.1 s | 0 |
| C | `a1e5eb1` | Four seats; full disks, lossy links | 53 | 5,147,415 | 6,674,865 | 7.5 s | 0 |
| D | `237136b` | Two slow disks; bad disks | 49 | 4,566,334 | 5,931,387 | 13.9 s | 0 |
| **All** | | | **207** | **16,129,331** | **25,202,136** | | **0** |

Stalls include the time for which the machines were off; in B all of them lost power three times in 24 s. No node needed an
operator. After D, `cluster verify` found three intact copies of each of 4,229,554 entries.

| Fault | A to D |
|---|--:|
| Power cut: one storage node | 23 |
| Power cut: two storage nodes, or three | 17, 4 |
| Power cut: every node at once (in 14 a storage disk came back old or empty, and mostly a member's too) | 25 |
| Power cut: one broker, or all while a storage disk is rolled back | 21, 3 |
| Power cut: one etcd member, or all | 3, 4 |
| Partition: both ways, or one way | 27, 20 |
| Pause | 20 |
| Disk emptied, rolled back or corrupted: storage, or etcd | 14, 7 |
| Lossy link, SIGTERM, clock set back, four full disks | 7, 6, 4, 2 |

In A one thread of the feature recorder died, because the Java client's `seekAsync` throws while it is disconnected. That now
counts as a seek of unknown outcome. No round was run again.

## The control

The code of round A, with the storage node's syncs taken out, met A's load and the same kinds of fault at the same times. **It
failed.** The first wrong answers came within seconds of the first cut of every node. Hundreds of shards stopped and named what
was missing. Once their loss was accepted, 863,920 of the auditor's 2,175,430 acknowledged messages were gone, and acked messages
came back 1,074,656 times. Eleven of the feature recorder's checks failed too.

## What the review found

No fault broke the ledger protocol. The bugs were above it, where the code assumed something about clients. All but the fourth
came from reading the code and then trying a real client, and only the second needs a node to fail.

| | Bug | Seen | Now |
|---|---|---|---|
| 1 | [Overtaken sends passed for duplicates](bugs/overtaken-send-called-duplicate.md), in Go and Python | 18,000 of 20,000 acknowledged messages lost | Fixed; none in C and D |
| 2 | [A resent chunk was stored twice](bugs/chunks-doubled-and-dropped.md), and Python dropped its message | 1 of 60, in 13 kills | Fixed; none in 23 kills |
| 3 | A backlog limit deleted acked messages that retention should keep | By reading | Fixed |
| 4 | A read that raced a file's rewrite raised a false alarm of lost data | Once in 50 kills of `standalone` | Open |
| 5 | [A re-created topic repeated its IDs](bugs/deleted-topic-repeated-its-ids.md) | 0 of 10 new messages delivered | Fixed |
| 6 | A paused Java producer came back after a namesake, and its new messages passed for resends | 10 of 10 lost | Open |

An earlier trial found that [a marooned owner kept its clients](bugs/marooned-owner-kept-its-clients.md). In C such a cut lasted
14 s, and its topics stalled for at most 3.5 s.

## The promises, and how each was checked

| Promise | Check |
|---|---|
| 1, 5. An acknowledged publish survives | Each is read back, intact, under the ID of its receipt. |
| 2. One order, no gaps; what is seen stays | Every delivery against the final log; order by producer, by key and in real time. |
| 3. One writer | No ID names two messages, and the last message ID is never stale, with owners paused and cut off. |
| 4. Redelivery | What is left unacked returns, also inside a batch. Nothing comes to a consumer that attached after its ack's receipt. |
| 6. Stored once | No message has two IDs: Java and Go here, Python under kills on one machine. |
| 7. Faults cost only time | All of the above; every node became ready again by itself. |
| Old, empty and corrupt disks refill | B and D; `/caught-up` and `cluster verify`. |
| Full disks resume | C. A storage node needs no restart; an etcd member exits, and must be started again. |
| etcd is not on a message's path | In B the rate held through six cuts of 7 s between etcd and all other nodes. |
| Old and empty etcd members | B and D, also with every node restarting at once. |
| Seeks, subscriptions and unsubscribes are durable | The first message of the next consumer, seconds later. |
| Delayed messages | All arrive, and none over 250 ms early. |
| Retention and time to live keep what is unacked | A lagging subscription with holes, under a retention of zero, gets everything. |
| A fenced producer is never acknowledged | 4,573 changes of producer. |
| Drain and forget | One machine: two nodes drained and destroyed, and a third lost, under 36 kills. Three copies of everything after. |
| `standalone` survives a kill | One machine: the feature recorder through 50 kills. |
| No request ends a broker | One machine: random admin requests with extreme values, racing clients. |
| Tokens and TLS | By reading only; `tests/security.rs` tries them. |

**Not checked here:** a disk that lies about its syncs, torn 4 KiB blocks (these machines write a block whole; the simulator tears
them), two bad disks at once, pulsar-rs, and the speed figures.

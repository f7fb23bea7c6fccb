# Power cuts, and an outside check of every promise

**Verdict.** Real power cuts on separate machines check what no test on one machine can. **This is a record** of four reviews, with what each found. In [the latest](#the-fourth-review-the-stream-the-new-journal-and-the-shared-sorted-files), 101 cuts of `41935382` lost and doubled nothing.

Written by a model that wrote none of the code.

## The problem

A killed process leaves its page cache behind, so no test on one machine shows that a sync was done. And the simulator's
clients behave as their author believes that clients do. This check uses real power cuts and real clients.

## Method

Twelve separate virtual machines: 3 etcd members, 5 storage nodes, 3 brokers, and one for the clients. A power cut kills a
machine's processes and drops what they had not synced. A fault came every 6 to 8 s, drawn at random. Nodes came back after
1 to 9 s, so faults often overlapped. In each round only one storage node and one member had bad disks, which is the promise.

Three recorders ran at once, at about 10,000 messages a second in all. None uses Ledgerline's own code. Only the first
is [in the repository](../tools/audit). The other two were written for this check and were not kept, so their part of it cannot be repeated.

- **The auditor** (official Java client) records every send, receipt, delivery and ack receipt, on 340 topics with all four
  types of subscription. It then reads everything back and checks the history.
- **A feature recorder** (Java) does the same for delays, chunks, partitions, acks inside batches, cumulative acks, seeks,
  unsubscribing, fenced producers, retention, deleted topics, and producers that several threads share.
- **A Go program** publishes in six ways in which Go applications do, and reads back. It joined in round C.

E and F repeat the check after the review's fixes, and G after the last change to the code. In these three `ledgerline bench` added 40,000 messages a second, so that the lanes were
busy. It checks its own messages, which are 41,202,235 of those below.

## Results

| Round | Commit | What is special | Faults | Messages | Ack receipts | Longest stall | Lost, doubled or out of order |
|---|---|---|--:|--:|--:|--:|--:|
| A | `da0b9f9` | | 48 | 2,937,724 | 6,526,290 | 6.8 s | 0 |
| B | `da0b9f9` | Bad disks | 57 | 3,477,858 | 6,069,594 | 35.1 s | 0 |
| C | `a1e5eb1` | Four seats; full disks, lossy links | 53 | 5,147,415 | 6,674,865 | 7.5 s | 0 |
| D | `237136b` | Two slow disks; bad disks | 49 | 4,566,334 | 5,931,387 | 13.9 s | 0 |
| E | `8630e92` | | 45 | 16,994,125 | 4,952,385 | 10.6 s | 0 |
| F | `8630e92` | Bad disks | 48 | 16,740,948 | 4,875,105 | 12.5 s | 0 |
| G | `5a66a01` | The final code; bad disks | 52 | 19,316,491 | 5,620,293 | 12.7 s | 0 |
| **All** | | | **352** | **69,180,895** | **40,649,919** | | **0** |

Stalls include the time for which the machines were off; in B all of them lost power three times in 24 s. No round needed
`forget`, `accept-loss` or `--recover`. `cluster verify` found three intact copies of every entry: 4,229,554 after D, 33,438,807
after F and 19,125,665 after G. Ack receipts and stalls are the auditor's.

| Fault | A to D | E to G |
|---|--:|--:|
| Power cut: one storage node | 23 | 18 |
| Power cut: two storage nodes | 17 | 17 |
| Power cut: three storage nodes | 4 | |
| Power cut: every node at once | 11 | 11 |
| The same, and a storage disk comes back old or empty, mostly with an old etcd member | 14 | 11 |
| Power cut: one broker, or all while a storage disk is rolled back | 24 | 15 |
| Power cut: one etcd member, or all | 7 | 5 |
| Partition, both ways | 27 | 14 |
| Partition, one way | 20 | 9 |
| Pause | 20 | 18 |
| A storage disk emptied, rolled back or corrupted | 14 | 18 |
| An etcd member's disk emptied or rolled back | 7 | 9 |
| Lossy link (7), SIGTERM (6), clock set back (4), four full disks (2) | 19 | |

In A one thread of the feature recorder died, because the Java client's `seekAsync` throws while it is disconnected. That now
counts as a seek of unknown outcome. No round was run again.

## The control

The code of round A, with the storage node's syncs taken out, met A's load and the same kinds of fault at the same times, though some
hit other nodes. **It failed.** The first wrong answers came within seconds of the first cut of every node. Hundreds of shards stopped and named what
was missing. Once their loss was accepted, 863,920 of the auditor's 2,175,430 acknowledged messages were gone, and acked messages
came back 1,074,656 times. Eleven of the feature recorder's checks failed too. The control was not repeated on the final code.

## What the review found

No fault broke the ledger protocol. The bugs were beside it, mostly where the code assumed something about clients. All but the fourth
came from reading the code, and of those only the second needs a node to fail.

| | Bug | Seen | Now |
|---|---|---|---|
| 1 | [Overtaken sends passed for duplicates](bugs/overtaken-send-called-duplicate.md), in Go and Python | 18,000 of 20,000 acknowledged messages lost | Fixed; none in C to G |
| 2 | [A resent chunk was stored twice](bugs/chunks-doubled-and-dropped.md), and Python dropped its message | 1 of 60, in 13 kills | Fixed; none in 39 kills |
| 3 | [A backlog limit deleted acked messages](bugs/backlog-limit-deleted-acked-messages.md) that retention should keep | By reading only | Fixed; read, not tried |
| 4 | [A read that raced a rewrite](bugs/read-overtaken-by-a-rewrite.md) raised a false alarm of lost data | Once in 50 kills of `standalone` | Fixed; too rare to confirm from outside |
| 5 | [A re-created topic repeated its IDs](bugs/deleted-topic-repeated-its-ids.md) | 0 of 10 new messages delivered | Fixed |
| 6 | [A paused Java producer came back after a namesake](bugs/replaced-producer-called-duplicate.md), and passed for resending | 10 of 10 lost | Fixed, but see below |
| 7 | [A new topic inherited a deleted one's time to live](bugs/new-topic-inherited-a-time-to-live.md) | 22 of 40 lost | Fixed; 0 of 40 |

Of 6 a corner is left, which `docs/promises.md` states: if the namesake's very first request is lost or meets a takeover, the
producer that it replaced can still have messages acknowledged and dropped. Generated names are not affected.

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
| Old, empty and corrupt disks refill | B, D, F and G; `/caught-up` and `cluster verify`. |
| Full disks resume | C. A storage node needs no restart; an etcd member exits, and must be started again. |
| etcd is not on a message's path | In B the rate held through six cuts of 7 s between etcd and all other nodes. |
| Old and empty etcd members | B, D, F and G, also with every node restarting at once. |
| Seeks, subscriptions and unsubscribes are durable | The first message of the next consumer, seconds later. |
| Delayed messages | All arrive, and none over 250 ms early. |
| Retention and time to live keep what is unacked | A lagging subscription with holes, under a retention of zero, gets everything. |
| A fenced producer is never acknowledged | 7,897 changes of producer. |
| Drain and forget | One machine: two nodes drained and destroyed, and a third lost, under 36 kills. Three copies of everything after. |
| `standalone` survives a kill | One machine: the feature recorder through 50 kills, and 22 on the code of E. |
| Every hole between acks is kept | One machine: 500,000 holes, across a kill. |
| A re-created topic has higher IDs | One machine: cumulative acks, late acks, and a reader that returns late. |
| A non-persistent topic delivers at most once | One machine, without faults: consumers that come and go. |
| No request ends a broker | One machine: random admin requests with extreme values, racing clients. |
| Tokens and TLS | By reading only; `tests/security.rs` tries them. |

**Not checked here:** a disk that lies about its syncs, torn 4 KiB blocks (these machines write a block whole; the simulator tears
them), two bad disks at once, pulsar-rs, schemas, termination, backlog quotas, metadata that is foreign or has gone backwards,
and the speed figures.

## The second review: deduplication by bytes, two histories, and format 2

Written by another reviewer, who had written none of the code under review. The fixes below are that reviewer's.

Fourteen virtual machines: 3 etcd members, 6 storage nodes, 3 brokers, and two for the clients. Faults followed a fixed plan, about one every
12 s. Many were paired, such as restarting a broker while storage nodes could not reach etcd. One storage node and one member had bad disks.
Five recorders ran at once, at about 39,500 messages a second, and all are in the repository:

- **Three auditors.** One has the client's own sequence IDs. Two set `arbitrary_sequence_ids`, and one of those batches.
- **Namesakes** (Java; `tools/namesakes`, last at `dafac1f`). Three programs compete for one producer name on each of 24 topics, and each run
  numbers its messages from zero. A quarter of the topics carry chunks, and a quarter delays.
- **`ledgerline bench`**, with 30,000 messages a second on 2,000 topics.

| Round | Commit | What is special | Faults | Messages | Ack receipts | Longest stall | Lost, doubled or out of order |
|---|---|---|--:|--:|--:|--:|--:|
| H | `a5c1d41` | Before this review's fixes | 40 | 18,990,243 | 5,892,327 | 30.7 s | 0 |
| I | `ec89fdb` | A shorter plan, after the crates were split | 22 | 10,844,436 | 3,327,998 | 11.4 s | **1**, see below |
| J | `8dfcd4d` | The final code, under H's plan | 40 | 19,284,603 | 5,892,327 | 15.2 s | 0 |

Ack receipts and stalls are the auditors'. In J the longest came in a partition of 14 s down the middle of the cluster. `bench` saw 34.2 s in H. No round was repeated to make it pass.
After H, `cluster verify` found three intact
copies of all 20,129,894 entries. It took over four minutes for 24,000 generations, and was not repeated.

| Fault | H, and again in J | I |
|---|--:|--:|
| Power cut: every node at once (once with an old storage disk and an old member) | 4 | 3 |
| Power cut: one or three storage nodes, one or all brokers, or all members | 7 | 4 |
| Kill or SIGTERM | 12 | 6 |
| Partition: from etcd, within etcd, of a broker, or down the middle | 9 | 3 |
| Partition, one way | 2 | 2 |
| Pause | 3 | 2 |
| A storage disk emptied or corrupted, or a member's emptied | 3 | 2 |

**The message of round I.** Namesakes failed: a Java reader skipped one acknowledged message of three chunks. The topic held each chunk exactly
once. A broker had been paused after the first, and before the producer returned, five namesakes had sent a chunked message with the same
sequence ID. The client joins chunks by name and sequence ID alone. This is not fixed. Promise 6 now states it, and the recorder is unchanged,
so it can fail in this way again. We did not try Pulsar.

**The long stall of H** followed the cut with the old disks. One broker was up five seconds before the others and took nearly all 1,024 shards.
A few of them then needed 19 s to read their state and their topics' tails. The cause was not found.

### What it found

| Bug | Seen | Now |
|---|---|---|
| [A copy of an etcd member took the real members' quorum away](bugs/copy-of-a-member-took-the-quorum.md), so the import runbook could not work with three members | 3 of 3 ways of following the runbook | Fixed |
| [`forget` and `drain` overlooked a lost history](bugs/forget-overlooked-a-lost-history.md) | On one machine | Fixed |
| [A false alarm of lost messages](bugs/false-alarm-of-lost-messages.md) | 40 shards in H | Fixed |
| The runbook sent an operator to the wrong member for `--recover alone` | On one machine | Corrected |
| Two majorities can miss each other if nodes were draining in the backup and not afterwards | 1 of 3,000 simulated restores: seed 77002982 at `ec89fdb`, with `--faults restore-metadata` | **Open.** It is within the stated limit, but the simulator counts all nodes and fails it. A state for nodes that have finished draining would let the others count. |

### The promises, and how each was checked

Promises 1 to 5 and 7, and old, empty and corrupt disks, were checked as in the table above. These are new or changed:

| Promise | Check |
|---|---|
| 6. Nothing is dropped for its number | Sequence IDs that are constant, wrap, fall, follow the clock or are random, through every fault. |
| 6. A resend is stored once, under a shared name, in batches and in chunks | No message has two IDs, and each run's messages are a gap-free prefix. |
| Delayed messages | All arrive, and none over 250 ms early. |
| An ordinary fault stops no shard as forked or unreadable, and ends no process | Every node's log and metrics. |
| Admitting brokers costs no failover | Brokers restarted while one, two, three or all storage nodes could not reach etcd. With three cut off, the stall was 2.8 s in H and 3.3 s in J. |
| A shard that lost history stops, the others carry on, and no ID is given out twice | One machine, Python client: restores by up to about thirty rolls on 5 to 9 nodes, with nodes down, during a drain, after retention, and written past. |
| Nothing of the true history is deleted | The same: after the newer etcd was put back, or imported from, every acknowledged message was read under its ID. |
| `--recover alone` from a member that lagged | One machine: the two lost members then returned on their old disks, and the shards were imported from what one had set aside. |
| A copy of etcd cannot harm the cluster | One machine: its broker ran while every storage node restarted. A copy of a member completed no call to a stand-in for its peer. |

**Not checked here:** restored or copied metadata on separate machines, two live copies of etcd behind one list of addresses, another build's data
(read, and left to its own tests), times to live, full disks, hostile tenants, TLS under faults, and clients other than Java and Python.

## The third review: the roll call, and one rule for memory

Written by a model that wrote none of the code. Thirteen virtual machines ran 3 etcd members, 5 storage nodes, 3 brokers and the clients. Each followed one seeded schedule of
kills, pauses and bad disks, which often overlapped. Power cuts and partitions came on top. A cut of every machine took the three roles one after another. One storage node and one member had bad disks.

Five recorders ran at about 26,000 messages a second: two auditors, Namesakes, `ledgerline bench`, and a Go program. That one has short-lived producers, Pulsar's deduplication,
acks with receipts inside batches, consumers that fall behind, seeks, chunks and messages of up to 4 MB. Its judge caught all 15 faults that were planted in its record.
The Go program was `tools/go-recorder`, last at `dafac1f`. The schedule was not kept.

| Round | Commit | What is special | Kills, pauses, bad disks | Power cuts, partitions | Messages | Ack receipts | Longest stall | Lost, doubled or out of order |
|---|---|---|--:|--:|--:|--:|--:|--:|
| K | `60132dd` | Power cuts of every machine | 12 | 19 | 8,600,585 | 611,342 | 20.1 s | 0 |
| L | `60132dd` | Least memory, every service behind | 31 | 5 | 8,599,814 | 580,599 | 23.1 s | 0 |
| M | `c03f7c3` |  | 28 | 10 | 7,729,013 | 514,819 | 21.6 s | 0 |
| N | `c03f7c3` | As L | 19 | 5 | 6,255,687 | 417,245 | 16.8 s | 0 |
| O | `8925439` | As L | 24 | 6 | 6,128,868 | 371,315 | 52.7 s | **1**, see below |
| P | `8925439` | Power cuts of every machine | 20 | 11 | 6,386,127 | 398,661 | 28.5 s | 0 |
| **All** | | | **134** | **56** | **43,700,094** | **2,893,981** | | **1** |

Ack receipts are the Go program's. Stalls are of publishes, and include the time for which nodes were down. After M, `cluster verify` found three intact copies of all 8,348,946 entries.
No process ended by itself. Four attempts were spoilt by the reviewer's own set-up, and were run again with the same seeds. No round was repeated to make it pass.

**The message of round O** is the stated exception for chunks under a shared name, as in round I. Its three chunks were each stored once, and a namesake's message with the same sequence ID lay between them.

### What it found

- **A storage node that dies in a cut of the whole cluster stops the shards that had a seat on it**: 598 of about 1,000, with five nodes. The roll call ends, but restarted seats cannot
  outvote an absent one. `storage forget` let them go on, and nothing was lost. With two such nodes, `skip-absent` alone left 952 or more of 1,024 shards waiting. The documents now say so.
- **Healthy consumers can fall minutes behind when their namespace is short of memory.** With the least `memory_bytes`, beside 360 subscriptions that left every other message unacked, some deliveries were up to 155 s late.
  All arrived. The likely cause is that a takeover overdraws the namespace, which shrinks every consumer's window. That was not proven.
  (It later proved to be [the queue of backlog reads](one-rule.md#the-queue-of-backlog-reads-did-not-follow-the-rule), and not memory.)
- **Go's client can lock itself out of a producer name.** In 3 of 25 runs of one schedule a topic stalled for good. In the two whose records were kept, a named producer was closed just as its broker was killed,
  and each later one got `ProducerBusy` until the program exited. By our reading of version 0.21, it sends the close on the dead connection while its reconnect attaches on a new one. We did not try Pulsar.
- In rounds with partitions, Go's lookups often failed for too many redirects. Later attempts worked.

### The promises, and how each was checked

| Promise | Check | Result |
|---|---|---|
| 1, 3, 5 | Every receipt against the final log, under its ID | Kept |
| 2 | Order by ID, producer, key and real time; every delivery and seek against the final log | Kept |
| 4 | What is left unacked returns, also inside a batch. Nothing reaches a consumer that attached after its ack's receipt. No delayed message is early. | Kept |
| 6 | No message has two IDs, with generated, shared and short-lived names, any sequence IDs, and Pulsar's rule | Kept, with the stated exception |
| 7. Old and empty disks | Every node became ready and caught up by itself | Kept |
| 7. One storage node is absent when etcd alone restarts | One machine: a broker is then killed, and 6,000 new topics must serve | Kept |
| 7. Two were absent before a cold start | One machine: the command and the gauge name exactly those; after `skip-absent`, the same probe | Kept |
| 7. A running etcd asks nobody extra | One machine: two storage nodes down, members restarted and paused in turn, brokers killed | Kept |
| 7. A restored etcd serves no shortened history and reuses no ID | One machine, Python: 12 seeds, with brokers killed, paused or running, and then `skip-absent`, `accept-loss` or the newer etcd | Kept. On `247f765`, before the roll call, it finds reused IDs. |
| 7. Only new demand is refused | L, N and O: no recorded send failed, and new producers were told to try again | Kept, but see the late deliveries |

**Not checked here:** a member resumed with its memory, a copied etcd, times to live, retention, full disks, TLS, slow uploads, a bystander namespace's latency, and Harbormesh's full load.
No control without syncs was run this time.

### The repeat on the last build

Two rounds on one busy machine, at `fc0b5f3`, with kills, pauses and bad disks. The auditors, Namesakes and `bench` passed both. **The Go program failed the first.**
Of its 324,877 receipts, two consecutive messages of one producer were stored twice, as entries 2 and 3 and again as entries 4 and 5 of one ledger.
That producer had a generated name, no batching, no send timeout, at most four pending sends of up to 4 MB, and a keep-alive of 2 s. It happened a few seconds after the
cluster had come back from a kill of every process, when all four sends were probably pending. One ledger means one owner, so no takeover lay between the copies.
The next round overwrote the record. The same pattern was then reproduced at will, and mended: [the client's attach overtook its own sends](bugs/attach-overtook-its-own-sends.md), so it wrote them twice on one attachment.

The restore test was then made stricter, on a second reviewer's advice. One seed failed with a reader that was never created, and a shorter schedule repeated that in 5 of 30 runs, and in 1 of
15 at `7f87cef`. The broker refuses a subscribe with a retryable error, because the shard has just moved. The C++ client, which Python wraps, has already noted the connection, and logs "Ignoring
reconnection request since we're already connected" until its timeout. It forgets the connection on `CloseConsumer`, so sending that after the refusal may mend it. [It later did](bugs/python-3-10-ignored-try-again.md).

## The fourth review: the stream, the new journal and the shared sorted files

Written by a model that wrote none of the code.

**The question.** Does a power cut of one storage node, of two, or of everything lose or double a receipted message or ack, now that appends travel as
[a stream](stream.md), are journaled as they came, and end in [shared sorted files](shared-chunks.md)? No real cut has met any of these. One machine cannot answer it, because a killed
process leaves its page cache behind. Eight are the fewest that can: four storage nodes, so that seats can move, three with an etcd member and a broker, and one for the clients.

**Method.** On these machines a direct write outlives a cut even if it was never synced, and repair hides what one node loses. So the default cluster alone would prove little, and
six clusters shared the machines and each cut. A preloaded library played the part of the disks; the program was unchanged. *Small files* are `memory_bytes` of 8 MiB, with a roll every 5 s.

Each cluster had a client that uses none of the project's code, and is not kept here. It sent 600 messages a second, of up to 1.5 MB, unevenly over 24 topics, and recorded every receipt, delivery and ack. A third of the
topics kept everything and were read back. The others had a retention of 0 or 6 s, so that files were removed and rewritten all the time. Subscriptions acked cumulatively, singly, late, or left gaps.
`ledgerline bench` added 10,000 a second to the first cluster, and read back its 7,248,271.

**Results, on `41935382`.** There were 101 cuts in 12 minutes: 30 of one storage node, 37 of two, and 34 of every server. Before some, a node was frozen in its start, a flush, a rewrite or a removal, so that the cut found it there.
After the last, etcd's data was destroyed too, and [rebuilt](rebuild.md), in 1.6 s for four clusters. Only then was the record judged.

| Cluster | Messages | Receipted acks | Sorted files written, removed | MB written by tidying | Nodes cut while starting; with a sorted file half written | Verdict |
|---|--:|--:|--:|--:|--:|---|
| Default storage, 64 shards, a roll every 20 s | 7,680,254 | 1,429,269 | 6,724, 5,877 | 743 | 26; 21 | Passed |
| Small files | 445,611 | 1,474,641 | 5,488, 3,090 | 266 | 20; 6 | Passed |
| The same, on a file system without direct writes | 442,650 | 1,463,926 | 5,148, 2,736 | 287 | 14; 9 | Passed |
| The same, with one copy | 439,225 | 1,453,874 | 1,730, 932 | 94 | 12; 3 | Passed |
| Control: three copies, and the disks ignore syncs of data | 9,283 | 28,619 | | | | **Failed** |
| Control: one copy, and they ignore only those of sorted files | 9,771 | 28,412 | | | | **Failed** |

In the first four nothing was lost, doubled or out of order, no receipted ack was undone, no node reported damage or ended by itself, and `cluster verify` passed. The longest stall was 14 s.
The controls stopped for good within the first three cuts, and the check named acknowledged messages that never arrived. Twelve cuts of `f7f19423` had the same six verdicts. No run was repeated.

**Not checked here:** a direct write that a disk's own cache loses, a torn block, a missing sync of a directory (any sync here saves all names), slow disks, racks, TLS, feeds, transactions and merges.

**The next question.** Do feeds, transactions and merges also outlive real cuts, on the final code? Their pointers, endings and volumes rest on syncs that a killed process does not test.
It takes the same eight machines, with merges on in the cluster of small files, and Go workers that bill a feed in transactions there and in the default one.

## The second run

At `dbfafe4d`, 64 cuts and a rebuild of etcd lost and doubled none of 6.05 million messages and 3.98 million receipted acks. One of the four clusters merged. Both controls, which ignore syncs, failed as they must.

One of eight Go services that billed from a feed stood still halfway, and a fresh consumer then got the rest. That is not traced.
We could not repeat it: 28 such services billed every scan through six minutes in which all servers were killed again and again, in the longer run without their connections being closed.

## The third run: segments that are kept

**The question.** Does a power cut lose a receipted message now that [a journal segment becomes a chunk](written-once.md) by an allocation, a sync and a rename? A killed process cannot tell, since it leaves its page cache behind.

**Method.** Ten virtual machines: four storage nodes with a `memory_bytes` of 200 MB, three etcd members, two brokers and a client. `ledgerline bench` sent 15 messages of 800 KB a second over 40 topics, to two subscriptions, and read all back. A cut came every 2 to 7 s, and the servers were started half a second later. The build was a debug build of the commit that keeps segments. Nodes kept most of their chunks' segments before the cuts, and up to eight in one life between them.

**Results.** There were 101 cuts, of one storage node, of two, or of every server. None of 10,954 acknowledged messages was lost, doubled, reordered or damaged. No node reported damage, and `cluster verify` found three intact copies of all 39,565 entries. The longest stall under the cuts was 9 s. Before the first, a fault of our script left all storage nodes down for 27 s.

**This is weaker than the reviews above.** A direct write outlives a cut on these machines, and any sync there saves all names. No library played the part of the disks, there was no control, and repair can hide what one node loses. So a missing sync of the journal or of its directory would not show; only the storage engine's crash test covers that.

At first the nodes had 96 MiB, and kept almost no segment. Their buffers were then smaller than a segment, so the file's length failed the test of 85%.

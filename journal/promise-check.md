# What the promise check found

**Verdict.** Recording stock clients under faults found what the simulator's own clients could not. **This is a record** of its findings up to `e23c4ba`.

These were the first runs, at `e6206ed`, of [the promise check](../tools/promises), and the numbers are those of [its list](../tools/promises/LIST.md), which then ended at D63.
Up to [its last section](#after-the-fixes) this page describes `e6206ed` alone, its line numbers and documents too. [The evidence](promise-check-runs.md) lists every run.

There were 43 runs: all eight scenarios with the seeds 2, 4, 5, 6 and 10, `known-restarts` with 11, and `last-copy-pauses` with 6 and 7.
They had 1,219 faults, 3,397,451 acknowledged messages and 14,334,976 deliveries. Some faults and actors were added along the way, so the
same seeds now give other runs. Trial runs with mistakes in the workload are not counted. The machine was overloaded most of the time.

**Outside finding 1, no acknowledged message was lost or stored twice, no durably acked one came again, and no node crashed.**

| Verdict | Promises |
|---|---|
| **BROKEN** (12) | B1, B2 (finding 1); B4 (2); D16 (3); B3, B7, B10, D3 (4); B5 (5); B11 (6); D24 (7); D10 (8) |
| Client bug (8) | B12, D1, D5, D17, D18, D22, D35, D36. The cluster did its part; see below. |
| Held (36) | B6, B8, B9, B13, B14, B18, D2, D4, D6–D9, D11–D15, D19–D21, D26, D28–D34, D37–D40, D49–D52 |
| Not checked here (26) | B15–B17, B19, D23, D25, D27, D41–D48, D53–D63 |

B15 and B16 held in one run each of the auditor with 3,600 topics, at a tenth of its rate. Topics stalled for 2.5 s and 0.18 s.
Outside the `known-` scenarios the longest waits were 0.5 s after a broker's kill, 0.14 s under one storage fault, and 21 s under anything else.
No broker ever sent a send error, so D14 rests on `producer-order` alone.

## Broken promises, worst first

Paths are under `crates/core/`. Each of these was reproduced.

**1. A late receipt acknowledges another message** (`late-receipt`; loses data; a stated exception). A send times out in the client, and the next
has the same sequence ID. In 6 of 11 `known-` runs, with all three clients, messages got another's ID or were acknowledged before two disks had them.
In a trial run, one was acknowledged and never stored. It needs IDs that repeat, and a stall longer than the send timeout. A receipt
names only the sequence ID, so a broker can narrow this but not end it, by holding a receipt while a later send with that ID is unconfirmed.

**2. A reader that opens at `Latest` skips messages if its topic moves before its first one** (`reader-from-latest`; new). It attaches at
`Latest` again, and silently misses what was published meanwhile. That happened 9 times in 6 runs, with all three clients. To repeat it, open a
reader at `Latest`, unload the topic and publish at once: Python missed all three messages in 3 of 3 tries, and none without the unload. A quiet
topic and any failover or move suffice. The client does not know its place, so only keeping that durably, under the reader's subscription name,
would cure it. That is a fix of middling size. At the least, the documents must say so.

**3. A reader that has sought a time loses its place in the same way, and Python's skips messages** (`seek-reader`; 22 times in 9 of 11 runs).
The documents admit only that Java's starts again, and the journal says that nothing is skipped. Go's goes back too. But Python's attaches
without any start ID, which `pulsar/src/requests.rs:238` takes for `Latest`. It skipped up to 18 acknowledged messages, and failed 3 of 3 tries with an
unload. The cure is that of finding 2. Starting such a reader at the earliest message would turn the gap into repeats, in a few lines.

**4. After an unload, Go's producer is given other messages' IDs** (`receipt-id`, `id-unique`; new). `evict` (`topics/src/operations/detach.rs:55`)
sends its close at once, and the receipts of sends under way follow it (`publish.rs:138`). Go ignores them until it has begun to attach again, and then
credits the rest to its oldest pending sends. Once, 17 messages got IDs that were 18 too high. Nothing was lost. It needs sequence IDs that
repeat, and is a race: 2 runs showed it, one of them the only counted run with the topic `often-unloaded`, which the `known-` scenarios now have.
`standalone` showed it in 1 of 3 tries. Send the close after those receipts, as a client's own close is answered, or send none after it: about ten lines.

**5. A resend's receipt has the ID -1:-1** (`receipt-has-id`; new; 9,756 times in 41 of 43 runs). Any failover under load causes it, with default
settings. The producer sees its IDs fall, and one that keeps the ID has nothing to seek to. Pulsar's deduplication does the same, but here the policy
is off and no document says so. The cause is `topics/src/operations/publish/mod.rs:115`. A trial fix of three lines gave the stored ID. With it a
`storm` run had no such receipt among 37,935, and every ID was right. The unit tests were not run on it.

**6. Topics stop for as long as a fault lasts, though enough nodes work** (`stall`, `stall-any-client`; known issues).

| Fault, for 45 s | Runs that stalled | Longest wait |
|---|---|---|
| One storage node does not return from a kill of everything | 6 of 6 | 46 s |
| Clients cannot reach one broker | 5 of 5 | 49 s, and 118 s with other clients' backoff |
| Two storage nodes are absent after a cold start of etcd | 5 of 6 | 46 s |
| One broker is cut off; only clients without a short keep-alive | 5 of 5 | 55 s |
| Every sync takes 1.2 s | 3 of 5 | 38 s |

**7. Errors that clients do not retry** (`no-fatal-error`; known issues). In 34 runs, `has_message_available`, a request for the last ID or **a seek**
failed with `ConsumerNotFound`, because it crossed a move or the attach was still waiting (`topics/src/api/request.rs:87`). All three clients met it, and it
also came before any fault. In 2 runs lookups were redirected in a circle, which failed Java's and Python's clients as well as Go's.

**8. Messages outlive their time to live after a takeover** (`ttl-not-late`; a stated exception; 11 times in 7 runs). With a limit of 6 s, one was
delivered at an age of 47 s.

## The clients' own bugs

The wire shows that the broker answered rightly. It can still avoid some, such as the first, and Java's form of the third.
`docs/compatibility.md` names none of them, and its "no loss or reordering when a broker dies" is not true of the first.

| Client | What happens | Seen |
|---|---|---|
| Go | **A reader that is behind skips an entry when it reconnects.** The dispatcher drops the entry in its hand, and resumes after it. | 8 runs; 3 of 3 tries with 50 unread messages and an unload |
| Java, Python | **If one subscribe times out, a pattern consumer never reads that topic.** Java's may never read any new topic again. | 11 runs |
| Go, Java | An ordered consumer gets later messages first after it reconnects. A cumulative ack would then pass the others. | 1 run each |
| Go | After a broker's close it may forget its new attach, and hears nothing for good. | 1 run |
| Go | If it cannot subscribe to a new partition, it closes its consumers of the old ones. | 2 runs |
| Go | After a seek to a time, a reader drops what lies before the ID that it last sought or read. | 10 runs |
| Python | `has_message_available` says no if the connection closes just then. | 13 runs |

The workload avoids two more. Python sends a sequence ID of 0 as if none were given, so Pulsar's deduplication [then drops a later message](bugs/python-left-out-a-zero.md). Go, with
receipts and a small queue, granted too many permits for half-acked batches and [blocked its own connection](bugs/go-granted-permits-for-acked-messages.md).

## That the check can fail

The self-test spoils a record in 61 ways, and all 70 expected findings appear. Ten of `probe`'s planted bugs were also built into real nodes, and
given a minute of faults each. Nine were caught: `ack-before-fsync`, `no-dsync`, `receipt-before-durable`, `deliver-before-confirmed`,
`forget-deduplication`, `always-by-number`, `trim-unacked`, `doubtful-is-sure` and `timeout-is-absent`. The last two were caught only by
`last-copy-pauses`, whose final form ran in seeds 7 and 10. `no-barrier` was missed in two runs, so this check is weak on a deposed owner's stale answers.

## A later run

All eight scenarios with the seed 918273 had 250 faults and 648,663 acknowledged messages. They showed findings 1 to 8 again, and two more, each once.
Neither cause is known, and no stored message was lost in either.

**9. Go's `Subscribe` on a partitioned topic never returned** (`recovers`, in `known-restarts`; breaks B12). Two consumers subscribed to three partitions while
two shards were stuck. One partition succeeded, and its broker was then killed while another partition's subscribe was held there. The third was refused
with `ServiceNotReady` for one consumer, and succeeded and was closed for the other. Neither sent anything again in 200 s, of which the last 100 had no fault. [The cause has since been found](bugs/go-subscribe-never-returned.md).

**10. A Go reader subscribed twice on one connection after a partition** (`wire-order` and `reader-gap-free`, in `mixed`; breaks B4). Its second subscribe came
56 ms after the first had succeeded, in the middle of deliveries. The application was then given entry 51 where 35 was due. The broker began again at 36, and
passed over 411 entries from 51 on, perhaps rightly, since acks for earlier deliveries had arrived meanwhile.

## A third run

All eight scenarios with the seed 828661 had 245 faults and 637,310 acknowledged messages. They showed findings 1, 2 and 4 to 8 again, and a worse form of finding 10.

**11. A Go consumer subscribed twice on one connection, and never got one message** (`at-least-once` and `subscription-order`, in `known-network`; a client's bug that
breaks B8 and D8). It was Exclusive, with cumulative acks. As it reconnected, its second subscribe came 4 ms after the first had succeeded. The broker sent entry 11,
but the application was given 12 without it. Its cumulative ack then passed 11, so the subscription lost that message for good. The topic still had it.

## After the fixes

All eight scenarios ran at `a6fe9ed` with the seed 987778, and at `c95db22` with 683921 and 251376, on a busy machine. Findings 2, 4, 5, 8, 9 and 11 did not come again.
**Outside finding 1, no acknowledged message was lost or stored twice, no durably acked one came again, and no node crashed.** The rest are [open bugs](../docs/reference/known-issues.md),
of which findings 12 and 13 were not listed at `c95db22`.

| Finding | Promises | Seeds |
|---|---|---|
| A late receipt gave messages the wrong ID, and acknowledged one before it was synced, as in finding 1. All were stored. | B1, B2 | 987778, 251376 |
| Topics stalled under each of the five faults of finding 6. | B11 | All three |
| A seek failed as its topic changed owner, or Python's question failed while it had no broker. | D24 | All three |
| Lookups were redirected until clients gave up. | D24 | 987778, 251376 |
| Java never read new partitions, after one's subscribe had timed out. | B12, D36 | 987778 |
| A pattern consumer never read new topics, after one's subscribe had timed out. | B12, D1, D22, D35, D36 | 683921, 251376 |
| Python's `has_message_available` said no when it had heard no answer, and so did Go's `HasNext` once. | D17 | All three |
| Go's reader skipped messages after a seek back to a time. | D16 | All three |
| Go's Key_Shared consumer got two messages of one key in the wrong order: finding 12. | D18 | 683921 |
| A Go consumer ignored all that it was sent: finding 13. | B12, D1, D26, D35, D36 | 251376 |

**12. A Go consumer subscribed twice on one connection, and got a key's messages out of order** (`key-order`, in `known-network`, once). This is the race of finding 11. Its second
subscribe came 36 ms after the first, in the middle of deliveries. Both attaches were sent entries 20 and 37 in order, but the application was given 37, 20 and 37. Nothing was lost.
[The wait that mends finding 11](bugs/early-permits-brought-dropped-messages.md) applied only to Exclusive and Failover subscriptions. [It has since been mended](bugs/go-subscribed-twice.md).

**13. A Go consumer ignored its new attach for good, and held messages back from the others** (`nack` and `recovers`, in `known-restarts`, once). This is the client's bug from the table
above. It subscribed again on the same connection 1 ms after a broker's close, was sent 3,391 entries in 200 s, and acked none. Among them were 42 messages that the Shared
subscription's other consumers had given back. They came again once it had closed, so nothing was lost. [It has since been mended](bugs/go-forgot-its-new-attach.md).

**The check's rule for chunks was wrong at `a6fe9ed`.** `wire-order` demanded every entry in the topic's order, under its own ID. But a chunked message
[now comes in a row](bugs/chunks-delivered-one-by-one.md), and Java's ordered consumers may get its earlier chunks under an ID that stands in for theirs. That failed B4, D18
and D19 in three scenarios, although the applications got every message whole and in order. The rule now judges a message at its last chunk.
To compare the two rules, two of those records were spoiled in 15 ways. The new rule's first form missed five, four of which the old one caught:
stray or repeated first chunks, and chunks under a wrong ID. It now catches all 15, and finds nothing in the five records that were kept.

## A wider check

All eight scenarios ran at `48738a3` with the seed 447828. **No acknowledged message was lost or stored twice, no durably acked one came again, and no node crashed.**
Topics stalled under the five faults of finding 6, four seeks failed as their topics changed owner, and the clients showed the bugs of the last table again, except those of
findings 12 and 13. Python's pattern consumer also gave up on a new topic whose first subscribe had met a dying or a paused broker. The self-test caught all 76 of its spoilings.

The check was then given what it lacked of the bugs in [`bugs/`](bugs): pulsar-rs; an operator's skips, resets, deletions, growths and lifted limits; chunks for every client;
ordered consumers that give messages back; queues of one; seeks into batches and chunked messages; and the scenarios `moves`, `tls` and `proxy`. It now also judges what an application
is told of a seek and of the last ID, and not only what the broker said. On the same build that found four more bugs. The errands, TLS and the proxy showed none of their own,
and behind the proxy no client waited over 5.4 s for a silent broker.

**14. Python takes "try again" for success** (`seek-reader` and `seek-answered`; breaks D16). A seek that a move interrupted was answered `ServiceNotReady`. The C++ library
maps that to an internal code, for which the Python binding raises nothing. So `seek` returned, and the reader went on from its old place. That happened twice in two minutes of planned moves.
Against a scripted broker, the same answer makes `has_message_available` say no, `get_last_message_id` give -1:-1, and `unsubscribe` return. Other codes raise.

**15. Python does the same when the connection ends under those four requests** (`last-id-as-told` and `seek-answered`; a client's bug that breaks D16 and D17). Until then it was
known only of `has_message_available`.

**16. Go's reader gets its last message again whenever it reconnects, if that was chunked** (`reader-gap-free`; breaks B4). It asks to start at the last chunk's ID, which has no index
in a batch. It compares the joined message as the first of a batch, finds it later than the start, and keeps it. Any unload shows it.

**17. pulsar-rs ends a consumer's stream when its one host is away** (`rust-client`; breaks D25). [No broker can mend that](bugs/pulsar-rs-ends-its-stream.md). Its readers also repeat what they had
queued, which was known.

**The check now catches `no-barrier`.** A stale answer needs a question that reaches the old owner before the news does, in a shard where nothing waits to be stored: every answer queues behind the
shard's writes, which a deposed owner never gets confirmed. Busy clients had therefore hidden the bug. So a scripted client attaches to a topic in a quiet shard, the owner is paused or cut off, and a message is
published through its successor. The old owner is then asked for the last ID, and only later for anything that it must store. With the bug planted it gave a stale ID in 4 of 4 such faults. Asked
everything at once, it had given none in 8. It delivered nothing stale even with the bug, probably because that needs a read from storage, so deliveries still rest on the scripted tests.

**The rule for chunks in `wire-order` was compared with its first form once more**, by a model that wrote neither. On a record whose topics without chunks were spoiled in 609 places, both found the
same 848 faults. Of 600 single spoilings of the topic with chunks, it caught every repeat and every swap, and 186 of 200 omissions. The other 14 left out the last or only entry of a message, whose ack
stays in the record and excuses it, as under the first form. One thing had been lost beside it. A broker now shows no reader a chunk's second copy, so `stored-once` could not see one. It now counts the entries.

## Runs of the wider check

All eleven scenarios ran at `c756c8a` with the seed 96843, and at `2e9374d` with 57820, on an overloaded machine. Neither build had the fixes for
[finding 14](bugs/python-took-an-error-for-success.md) and [finding 16](bugs/go-reader-repeated-its-last-message.md). **Outside finding 1, which each run showed once with Java, no acknowledged message was lost or stored twice,
no durably acked one came again, no deposed owner gave a stale answer, and no node crashed.** They showed findings 6, 7 and 14 to 17 again, and two more, each once.

**18. Nobody read one partition of a Failover subscription** (`recovers`, in `tls`; breaks B12). [A Java consumer that had been closed seems to have stayed active on it](bugs/a-closed-consumer-stayed-active.md).

**19. Behind the proxy, a producer of pulsar-rs waited 45 s for a silent broker** (`stall-any-client`, in `proxy`; breaks B11). Its one host was that broker's port on the proxy, as in finding 17.
The shipped settings had [no port that leads to any live broker](bugs/one-host-behind-the-proxy.md).

A reader of pulsar-rs under a chosen name also read its whole topic again after a move, twice. The subscription's name that its client had drawn [looked like a chosen one](bugs/reader-loses-its-place.md).

**Four mistakes of the check showed in those runs.**

- The last reading of an errand took a planned move for an empty subscription. That failed D21, D49, D70 and D80 in one scenario, where the wire shows the broker's close. It now attaches again.
- `wire-order` ignored acks that followed a subscribe without an answer, and those that a reader of pulsar-rs sent after it had attached again. The broker had taken them, and rightly passed those entries over.
- `seek-answered` took a failed ack for the start of a seek.
- The errands were not cut off with the other clients, so a broker that nobody else could reach did not stand aside. Once they were, the probes waited 14 s under that fault instead of 45.

**At `0037e9f`, with the seed 79031, no acknowledged message was lost or stored twice, no reader met a gap, and no node crashed.** Findings 1, 14, 16, 18 and 19 did not come again, though only 14 and 16 had been mended.
Findings 6, 7, 15 and 17 did. Under a broker that clients could not reach, only clients with default settings still waited 30 s. Finding 15 counts as broken where the tap is blind, or where a firewall dropped the answer.
`wire-order` had to learn that pulsar-rs's reader now [keeps its queue through an eviction](bugs/pulsar-rs-got-its-queue-twice.md). Two findings were new.

**20. Go's readers stayed away for four minutes** (`recovers`, in `mixed` and `known-restarts`; breaks B12). [Each new owner refused them once](bugs/each-owner-refused-gos-reader.md).

**21. A Go reader that seeks back to a time gets nothing for 30 s, and is then closed** (`recovers` and `no-fatal-error`; breaks B12 and D24). That is the price of
[no longer letting it skip](bugs/go-reader-skipped-after-a-seek-back.md), for an application that does not call `HasNext`.

## The check at 04649d0

All eleven scenarios ran with the seed 847384, on an overloaded machine. **No acknowledged message was lost or stored twice, no reader met a gap, nothing came out of order, no deposed owner gave a
stale answer, and no node crashed.** Findings 14, 16 and 18 to 20 did not come again. Each cause below was traced in at least one record, and is among [the known issues](../docs/reference/known-issues.md).

| Finding | Promises |
|---|---|
| A late receipt gave ten of Go's messages the IDs of ten others, as in finding 1. All were stored. | B1, B2 |
| Topics stalled for 46 s after a power cut that lost a node, and with two nodes absent at a cold start. | B11 |
| Clients with default settings waited 30 s or more for a broker that was silent, or behind a firewall. | B11 |
| Producers waited over 30 s while all disks were slow: finding 24. | B11 |
| Go's readers that had sought back to a time got nothing, and were closed: finding 21. | B12, D24, D36, D90 |
| Python's seeks failed as their topics changed owner, and so did its questions: finding 23. | D24 |
| Python made answers up when its connection broke, and Go's `HasNext` did so once: finding 15. Under TLS that counts as broken. | D16, D17 |
| Python's pattern consumer gave up new topics whose subscribes had timed out at a stuck shard. | D1, D22, D35 |
| pulsar-rs ended streams, as in finding 17. Its readers repeated messages after broken connections, and after planned moves: finding 22. | D25 |

**22. A reader of pulsar-rs that had kept up got its last one to six messages again at a planned move** (`rust-client`; breaks D25). Earlier runs showed it too, but it was taken for the repeat
that follows a broken connection. Its last acks came too late for the old owner to save, and its close told the next owner nothing. [It has since been mended](bugs/pulsar-rs-got-its-queue-twice.md).

**23. A question fails when its broker is cut off** (`no-fatal-error`; breaks D24). Such a broker refuses what Python waits for before it closes the connection, so the application gets an error
where it [used to get a false answer](bugs/python-took-an-error-for-success.md). Python also raises that error by itself once it has had no broker for five seconds, as under a stuck shard.

**24. While every sync takes 1.2 s, a producer can wait for over 30 s** (`stall-any-client`; breaks B11). This is what is left of that row of finding 6. The one that was traced had been evicted, and each new attach
took longer than its operation timeout of 5 s, so it gave up and began again until the fault ended. [Two other causes have since been mended](bugs/producers-waited-on-slow-disks.md).

**One more mistake of the check showed, in a trial of `proxy` with the seed 18606.** It failed `deletions`, because one of four partitions seemed empty after a deletion that had never reached a broker.
The last reading had stopped after a second of silence, since an empty topic was one of the allowed outcomes. But that shard was about to move, and held its deliveries to all such readers for three seconds.
The data was not kept, so that partition could not be read again. The reading now waits 16 s wherever any outcome has a message.

## The check at ab76675

All eleven scenarios ran at once with the seed 352885, on an overloaded machine. **No acknowledged message was lost or stored twice, no reader met a gap, and no node crashed.** A late receipt acknowledged
one of Python's sends before it was synced, as in finding 1. The other kinds of finding in the last table came again, and Java's seeks failed too, though they were not traced again. Go's consumer twice closed its old partitions
when a new one's subscribe failed. One Go producer was still backing off 100 s after a silent broker had returned, having spent one try on a dead connection. Two findings were new, each once, and neither has a test yet.

**25. A Go consumer was given later messages first as it reconnected** (`subscription-order`, in `tls`; breaks B4 and D18). It was Exclusive, with a queue of 5,000 and a backlog, and the balancer moved its shard
as its application asked for the last ID, which took 2.6 s. It then got entry 182, then 623 to 633, and 0.8 s later everything again from its first unacked message. So it passed over 368 messages. It acked one by one, and lost nothing, but a cumulative ack would have lost them.
The tap is blind under TLS, but the client's log points to a cause that has since been reproduced: the starved client [went on reading a connection that it had closed](bugs/go-read-a-closed-connection.md).

**26. Python never acked a batch that another consumer had begun, and a key then stalled** (`recovers`, in `etcd`; breaks B12, D1 and D36). On a Key_Shared subscription, a Java consumer acked the first of a batch's 13 messages
by its index, and left. Python's, which does not ack by index, was given the other 12 twice, and never sent an ack for that entry. Its client probably waits for the message that it had left out.
After a move, the 431 later messages of that key went to nobody for 105 s, although all three consumers had permits. They came once the consumers began to close, so nothing was lost.

In `moves`, pulsar-rs's readers repeated messages once, after an owner's pause. Before the fix of finding 22 they had done so twelve times there.

## The checks at 529bff6

Nine scenarios ran with the seed 663312, all eleven with 28015, and two or three with each of [seven more seeds](promise-check-runs.md), on an overloaded machine.
**No acknowledged message was lost or stored twice, and no node crashed.** Four findings were new.

**27. A reader of pulsar-rs lost its place when its connection ended right after an eviction** (`rust-client`, in `storm`; breaks D25). The client found the connection dead first, and attached to the next owner.
Then it came to the old eviction in its queue, and answered that by closing and subscribing once more. The broker took that close for the reader's end, and forgot its place (`close` in `topics/src/operations/detach.rs`).
The check's readers start at the earliest message, so three of them read some 2,500 messages again. One that starts at the latest, which is the default, skips instead. A clean stop under a backlog is enough:
in `clients/rust-reader-at-latest-through-a-stop` it missed 998 of 3,000 messages. [It has since been mended](bugs/pulsar-rs-closed-itself-to-reconnect.md).

**28. A broker that had just woken listed no subscriptions for a topic that had one** (`admin`, in `moves`; breaks D49). Another broker had been the first to claim that shard meanwhile, and the news had not arrived.
A lane that knows of no record for a shard answers every question about it with "never used", and passes no barrier (`lane/src/lane/admin.rs`). A growth asks the same question to learn which subscriptions
the new partitions inherit. `admin/unheard-first-claim` showed the wrong list. [It is fixed.](bugs/a-shard-seemed-unused.md)

**29. A request whose caller had hung up brought a deleted topic back** (`deletions`, in `tls`; breaks D49). It asked for a subscription at a broker that was cut off from etcd, and waited there for six seconds.
By then its caller had repeated it elsewhere and deleted the partitioned topic. The old request then created that name as a plain topic, so the partitions could not be made anew. The admin API asks whether
the caller still waits only between two tries, and not between its read and its write (`after_deletion` in `admin-api/src/change.rs`). `admin/late-subscription-revives-topic` showed it. [It is fixed.](bugs/a-request-outlived-its-caller.md)

**30. Python's question overtook its own subscribe** (`no-fatal-error`, in `disks` and `known-restarts`; breaks D24). As it reconnected, another thread wrote a request for the last ID just before the subscribe,
and the broker refused it. It has since been mended.

The other findings had causes that were known.

| Finding | Promises |
|---|---|
| Topics stalled under the five faults of finding 6. | B11 |
| Go's readers that had sought back to a time got nothing and were closed, or missed the part of a batch before their start: finding 21. | B12, D1, D16, D24, D35, D36, D90 |
| A key stalled behind a batch that Python never acked: finding 26. | B12, D36 |
| A Java consumer's lookup of one new partition timed out, and it kept another without reading it. After a reconnection it held that Failover partition, although it had not been closed. | B12, D36 |
| Pattern consumers gave up a new topic whose subscribe had timed out, and Go's consumer closed its old partitions. | D1, D22, D35 |
| Seeks failed as their topics changed owner, and Python's questions when their broker was cut off. Python made answers up when its connection broke. | D16, D17, D24 |
| Readers of pulsar-rs repeated their queues after a broken connection, or began again because their drawn names looked chosen. Its streams ended. | D25 |

## The checks after 529bff6

The check as it was at `e6206ed` ran at `22b1b8b` with the seed 966696. The present one ran at `3fb3f37` with 854008, and in part at `90ecba5` with 255693.
**Outside finding 1, which gave some of Go's messages the IDs of others, no acknowledged message was lost or stored twice, no reader met a gap, and no node crashed.** Finding 29 came once more at `22b1b8b`, before its fix.
Findings 27 to 30 did not come in the two later runs. Most causes in the last table came again, and one finding was new.

**31. A Go consumer that has sought to an ID is closed if it later seeks back to an earlier time** (`no-fatal-error`, in `brokers` and `storm` at `90ecba5`; breaks D24).
That is the price of [no longer letting it discard those messages](bugs/go-discards-after-a-seek.md).

At `5b9db20`, one run of `slow-all-disks` still kept seven producers of one Java client waiting for 34 to 45 s, as in finding 24. That client closed its connection every three to five seconds,
and each attach took about as long. [Each time, the application had closed a consumer or producer whose attach was waiting](bugs/java-dropped-its-connection-for-a-closed-consumer.md).

**Two rules of the check changed.** The first form of the check has neither change, nor the later rule for chunks.

- A returning Python producer is now [told a last sequence ID far below zero](bugs/python-ignored-every-receipt.md), which failed `sequence-rule`. D15 is about new producers, and the client ignores that answer once it has a count.
  The rule now excuses it only then. It also judges what Java's and Python's applications are told, and none saw such a number. Go's client reports -1 until its first receipt, whatever a broker says.
- The padding that Go's consumer is sent after a seek is left out of the wire's record. No application was given any of it.

## The check at 954f103

All eleven scenarios ran at once with the seed 180584, on an overloaded machine. **No acknowledged message was lost, and no node crashed. One message was stored twice, and one consumer passed a message over.**
Three findings were new, and each was seen once.

**32. A Java producer's second message was stored before its first, and again after it** (`stored-once`, `producer-order`, `receipt-id`, `seen-stays` and `subscription-order`, in `moves`; breaks B3, B6, B10, D4 and D12).
[The client sent it ahead of its resends](bugs/java-sent-ahead-of-its-resends.md). That has been mended since.

**33. A Go consumer skipped one message at a planned move** (`subscription-order`, in `storage`; breaks B4 and D18). The check puts it down to the client, but [the broker's forced second subscribe provokes it](bugs/go-acted-late-on-its-first-answer.md).

**34. A send of Go's never completed** (`recovers`, in `moves`; breaks B12, D36 and D90). An exclusive producer was fenced as it reconnected. One pending send failed, as it should. Another had been made 17 ms earlier,
never reached the wire, and had no callback in three minutes. [The client had forgotten its open batch](bugs/go-forgot-its-open-batch.md), which the broker now gives it time to close.

The other findings match [known issues](../docs/reference/known-issues.md). Most were sorted by their errors and faults, and not traced one by one.

| Finding | Promises |
|---|---|
| A late receipt gave Go's messages the IDs of others, as in finding 1. | B1, B2 |
| Topics stalled after a power cut that lost a node, and clients with default settings waited for a broker that they could not reach. | B11 |
| Python made answers up when it had no connection. One such seek left a reader where it was, and once the tap saw an answer that a firewall then dropped. | D16, D17 |
| Seeks failed as their topics changed owner, and Python's questions when their broker was cut off or their shard was stuck. Go's seeks back to a time failed, or closed their readers. | D24 |
| Pattern consumers gave up a new topic whose subscribe had timed out. | D1, D22, D35 |
| Readers of pulsar-rs repeated their queues after a broken connection, or began again because their drawn names looked chosen. Its streams ended. | D25 |

In `storm`, one reader of pulsar-rs also got its last two entries again after a broker's close. Its last ack had followed that close, and its next attach came 5 s later, after brokers were killed. The next owner had been killed before it could note the reader's place. [It has since been mended](bugs/pulsar-rs-got-its-queue-twice.md).

## The checks at 3ebacfa

The check as it was at `e6206ed` ran with the seed 900396, and the present one with 839179, 811513 and 487870, on an overloaded machine.
**No topic lost an acknowledged message or stored one twice, and no node crashed. But one subscription lost 8,045 messages.** Findings 32 to 34 did not come again, and two were new.

**35. A Go consumer was sent twice its queue, stalled, and then passed over 8,045 messages** (`at-least-once`, `subscription-order` and `recovers`, in `moves` with 839179; breaks B4, B8, D8 and D18).
It returned after a planned move, and was [made to subscribe twice](bugs/go-subscribed-twice.md). Both answers brought a grant of a whole queue, and the owner counted both. The thread that reads the connection blocked on the full queue,
ahead of the receipt for which the application was waiting. The client gave the connection up after two keep-alive intervals, [went on reading it](bugs/go-read-a-closed-connection.md), and a cumulative ack passed the gap.
The check puts this down to the client, but the client was not starved, and the second grant was the broker's doing. About one in a hundred of Go's returns had both grants counted. Only this one had a backlog that overflowed its queue.
[It has since been mended](bugs/go-granted-its-queue-twice.md).

**36. A topic's count of partitions fell from four to three** (`no-fatal-error`, in `mixed` with 900396; breaks D24). A broker was paused while the topic grew, and woke while etcd had no quorum. Such a broker gives the count that it last saw.
The tap does not record that answer, but a Go consumer then subscribed to three partitions anew, which it does only when the count falls. It forgot its old consumers without closing them, and 17 acks on the fourth partition failed. Nothing was lost.
[It has since been mended](bugs/a-partition-count-fell.md).

Four known issues showed in forms that README.md did not name, and now does.

- Go's `HasNext` said no when slow disks held its answer up beyond the operation timeout, on a connection that was sound.
- A Go consumer closed its old partitions because its first subscribe to a new one was refused at a move. Nothing had timed out.
- A seek of Go's to a time before the ID that it had sought crossed a move. It was carried out where it is otherwise refused, and the consumer was then closed, as in finding 31.
- Python's seeks failed when their broker was cut off, as its questions do.

The other findings match [known issues](../docs/reference/known-issues.md). Errors, false answers and repeats were each sorted by what the wire or the client's log shows at that moment, and stalls by their fault. Under TLS only the logs can tell.

| Finding | Promises |
|---|---|
| A late receipt acknowledged two of Python's sends before they were synced, and under the IDs of others, as in finding 1. | B1, B2 |
| Topics stalled under the five faults of finding 6. | B11 |
| Python made answers up when its connection broke. Once a firewall had dropped the true one. | D16, D17 |
| Seeks failed as their topics changed owner, and Python's questions when their broker was cut off or their shard was stuck. | D24 |
| Go's seeks back to a time failed, left their readers without messages until they were closed, or missed the part of a batch before their start. | B12, D16, D24, D36, D90 |
| Pattern consumers gave up a new topic whose lookup, connection or subscribe had timed out. Once Python's subscribe succeeded just too late and was closed, which the check counts as broken. | B12, D1, D22, D35, D36 |
| Readers of pulsar-rs repeated their queues after a broken connection, or began again because their drawn names looked chosen. Its streams ended. | D25 |

The record with finding 35 took over ten minutes to judge, since each lost message was looked for among all deliveries. Those are now indexed, and the verdicts are the same.

## The check at f18268e

Four scenarios ran with the seed 697492, with up to six times as many runnable threads as cores. This build had neither fix for findings 35 and 36, and neither came again.
**No topic lost an acknowledged message or stored one twice, and no node crashed. One reader missed one message.** Most causes in the last table came again. Two findings were new, and both are open.

**37. A Go reader missed a message when its broker was killed** (`reader-gap-free`, in `storm`; breaks B4 and D5). [Its client queued an entry of a connection that it had closed](bugs/go-read-a-closed-connection.md), as in finding 25,
but this time a failed write had closed it, and a fifth of a second was enough.

**38. Java's subscribe to a pattern failed while its broker had no etcd** (`no-fatal-error`, in `mixed` and `moves`; breaks D24). [Such a broker refused to list topics](bugs/a-list-of-topics-was-refused.md).

In `tls`, three of Java's producers took 32 s to open for the first time, which fails B11. Nothing in that process opened for its first 30 s, while Python's and Go's clients opened within two. So it seems to have been starved as it started.

**The check misjudged two cases.** Judged again, both records differ in these alone.

- `sequence-rule` judged the answer to a Python producer's reconnection as if it were for the next producer, which the application had begun to open meanwhile. It now goes by the producer that asked.
- `seek-answered` did not see a seek that Python had sent between its subscribe and the answer to that. The broker had carried it out.

After those changes the self-test still made all 101 of its expected findings. Three more scenarios then ran at `f18268e` with the seed 572688, and showed only causes from the last table.

## The checks after f18268e

Thirty scenarios ran, five for each seed: 252041, 491132, 996058 and 362922 at `c948b67`, and 677659 and 403364 at `ccdd703`. [The evidence](promise-check-runs.md) has their verdicts. The machine had up to eight times as many runnable threads as cores.
**No topic lost an acknowledged message or stored one twice, and no node crashed.** Findings 35 to 37 did not come again, and no Java reader got a message twice. Finding 38 did come again.

The records were also searched for what the check's limits let pass: a dozen attaches in ten seconds, waits of over 8 s, and attaches that stayed silent. Not every wait under a fault was traced. That search found two stalls, and both are open.

**39. A Java producer with the default settings waited 24 to 37 s longer after an outage** (in `storage` with 677659, and in `mixed` with 252041, 491132 and 362922). In the one that was traced, it had been refused while the disks were full.
Its first attach that could succeed was [refused too, for sends that had crossed its eviction](bugs/java-sent-ahead-of-its-resends.md), and its backoff had grown by then. The fix for early sends brought this in. It has been mended since, except for a producer that returns from another lane.

**40. Producers that repeated an ID under Pulsar's deduplication were sent away again and again for 15 s**, until etcd was back (in `etcd` with 491132, and for shorter times under other faults). Go's client lost its connection some thirty times by it.
The storage nodes had just restarted, and a topic grew 1.5 s before etcd was killed. By the timing and the code, the broker had heard of that and its seats had not, so [they gave no word on the limits](bugs/deduplication-not-heard.md). `known_issue_a_seat_that_has_missed_a_growth_answers_for_etcd` shows that refusal of a seat.

Three verdicts were not in the table for `3ebacfa`.

- `carries-on-without-etcd` failed in `etcd` with 491132. Java's process was starved as it started, and first used its probes' topics 4 s after etcd had lost its quorum. They waited to be created, and had not been served before.
- `recovers` failed for one message in that run, since a Python consumer [held a batch of which another had acked a part](bugs/a-begun-batch-was-never-acked.md).
- `recovers` failed in `storm` with 996058 for a Go consumer that had sought back 20 s before the end. It [was paced](bugs/go-discards-after-a-seek.md) at 80 messages a second, and never paused for a second.

Every other verdict has a cause from that table.

## The checks at 51757b8

All eleven scenarios ran with the seed 533792, four of them again with 220415, and the check as it was at `e6206ed` with 144246. [The evidence](promise-check-runs.md) has their verdicts. The machine had up to seven times as many runnable threads as cores.
**Under 676 faults 1,523,243 messages were acknowledged. No topic lost one or stored one twice, no subscription or reader passed over one, and no node crashed.** That judges the 1,415,967 of them that must be found at the end, and leaves out those of topics that are not persistent, or that delete messages by design.

Two fixes were looked at on the wire. Each search was first tried on the record of its finding, and found it there.

- **Finding 39 is gone.** In seven scenarios Java's producers were refused 10,329 times for full disks, and none was then refused once more on that connection. They were refused 93 times for sends that had crossed an eviction, nearly always on a return from another broker, which is a known issue. The longest wait after that was 2.5 s.
- **Finding 35 is gone.** Of 11,889 attaches of Go's consumers and readers, none was sent more messages than its queue holds. Nine readers of chunked messages were sent up to five chunks beyond their permits, as at `3ebacfa`. The scenario `tls` hides the wire, and is not counted.

**41. A reader of pulsar-rs got four messages again when its broker stopped, although its queue was not full** (`rust-client`, in `moves` with 533792; breaks D25). Its starved client had not answered the eviction after 0.6 s, when the broker closed the connection.
[The cause is known](bugs/pulsar-rs-got-its-queue-twice.md), but README.md named only a full queue. The wait of a stopping broker has not changed since `3ebacfa`. This is open, and `clients/rust-reader-answers-a-stop-late` shows it.

Every other verdict has a cause that came before.

- Most are in [the table for `3ebacfa`](#the-checks-at-3ebacfa). The late receipts of finding 1 came in two scenarios, where 27 verdicts say that a send was acknowledged before its sync or under another's ID. All those messages were stored.
- Go's `HasNext` once said no although the wire shows a true answer after 4.8 s. Its log says that the question had timed out.
- `recovers` failed in `mixed` with 220415 for a Go consumer that had sought back 12 s before the end. It [was paced](bugs/go-discards-after-a-seek.md) at about 90 messages a second, and got some in every second. That is the cost of a fix, and [the clients' page](../docs/develop/clients.md) names it.
- Four of the older check's rules are outdated, and failed. Judged by their replacements, all eight records held.

## The checks at c2a6fd2

All eleven scenarios ran with the seeds 79258, 395724 and 205029, and three with 201297 by the check as it was at `e6206ed`. Eleven more ran at `ce8e3e9`, with 132238 and 785980. [The evidence](promise-check-runs.md) has their verdicts.
**Under 1,292 faults 3,983,055 messages were acknowledged. One of them was not stored, by the late receipt of finding 1. No other was lost or stored twice, and no node crashed.** One finding was new.

**42. Two Java consumers each got one message of a partition late** (`subscription-order`, in `known-network` with 79258; breaks B4 and D18). Nothing was lost, and the wire was in order.
[Their topic had grown during their first subscribe](bugs/java-reordered-after-a-growth.md). A consumer of a pattern does the same after any growth, which the check's workload does not have. This is open.

The other verdicts have causes that came before. Errors, false answers and repeats were sorted by what the wire shows at that moment. Stalls, ended streams and all that happened under TLS were sorted by their faults, except for these, which were traced.

- The message that was lost, with 395724, was Go's. It got the receipt of a send that had timed out long before, while a firewall had held the connection up.
- While every disk was slow, a Go producer with the default settings waited 43 s. Its attaches took up to 7 s, and [the returns of other producers](bugs/attach-overtook-its-own-sends.md) cost it the connection seven times. Others gave up each attach after 5 s, as in finding 24, or were unloaded during each.
- At `ce8e3e9` a key stalled behind a batch that Python never acked, as in finding 26.
- At `ce8e3e9` Java's pattern consumer [never read one topic whose first subscribe had timed out](bugs/a-new-topics-subscribe-timed-out.md), although it found later ones. The check does not recognise that form, and counts it as broken.
- At `ce8e3e9`, under TLS, two of Python's readers were told at the same moment that no message was left. Their last questions had timed out after a cut, so their connection probably ended then, but the tap cannot show it.
- The older check failed five promises on the wire alone, for chunks in a row, for Go's padding, and for the negative sequence ID that a returning Python producer is told. The present rules found none of these faults in the same records.

## The checks at e23c4ba

All eleven scenarios ran with the seeds 413520, 638505, 691592 and 704446, and five at `0911244` with 75008. [The evidence](promise-check-runs.md) has their verdicts. The machine had up to six times as many runnable threads as cores.
**Under 1,158 faults 3,265,874 messages were acknowledged. Five of them were not stored, by the late receipt of finding 1: four of Java's with 75008, and one of Go's with 638505. No other was lost or stored twice, and no node crashed.**
Two findings were new, and both are open.

**43. Readers of pulsar-rs got up to 49 messages again although their closes were answered** (`rust-client`, in `mixed` with 638505 and 691592; breaks D25). [Their topic's next owner had frozen, or was cut off](bugs/pulsar-rs-got-its-queue-twice.md#a-next-owner-that-freezes), before it had saved their places.

**44. Go's `Close` never returned** (`recovers`, in `moves` with 413520). Of two partitions that a growth had added, one lost its connection and the other then failed, so [the client waited for itself](bugs/go-subscribe-never-returned.md).
In `storm` and `known-restarts` with that seed, `Subscribe` hung in the same way after an eviction.

One verdict is not explained. In `tls` with 691592, `refills` failed because `cluster verify` did not end within 60 s, which breaks D32. No fault was active in that minute, but the machine was overloaded. The node's log says that it had caught up after 8 s, and the same check passed at the end of the run, in 36 s.

The other verdicts have causes that came before. Errors, false answers and pulsar-rs's repeats were sorted by what the wire shows at that moment, and most stalls and all that happened under TLS by their faults. These were looked at singly.

- With 413520 a Java consumer got two messages in the wrong order, as in finding 42. Its topic had grown during its first subscribe.
- With 638505 a Java reader got a batch of seven twice after a crash, since [its client sorted the first copy late](bugs/java-skipped-messages-at-a-move.md). A Python reader's seek [returned although its connection had broken](bugs/python-took-an-error-for-success.md), so it read on from its old place.
- With 704446 a Python reader [got its last batch again](bugs/go-reader-repeated-its-last-message.md), and a Go reader got nothing after [a seek to a time before its start](bugs/go-reader-skipped-after-a-seek-back.md).
- With every seed, consumers of a pattern or of a grown topic [stayed without messages after a failed first subscribe](bugs/a-new-topics-subscribe-timed-out.md).
- With 691592 a key stalled behind a batch that Python never acked, as in finding 26. A second such stall, under TLS, looks the same, but the tap cannot show it. A Go consumer that had sought back 25 s before the end was still being paced.

# What is left on the way to 0.2.0

**This is a record** of what had been tried and was still open before the first run of the new code at full size. [The known issues](../docs/reference/known-issues.md) have what a user can meet. Each line links to the entry with the figures.

## Losses and wrong answers

| Open | The next step |
|---|---|
| etcd [calls a revoked member](bugs/a-certificate-could-not-be-revoked.md) for six seconds, and two other gaps only raise an alert. | Restart the members in turn. |

Every fix up to `75643cee` has had [an independent attempt to break it](promise-check-runs.md#attempts-on-single-fixes), except the doubt about the schemas of an old feed's source. The attempt on a feed's declaration also holds without that fix, and no write was made to fail under the file that stays open. No test asserts that one wrong clock moves the time by only about a second. A real replicator has not met the refusal of chunks, and Go's own suite has not run since its plain acks are refused.

The promise check's self-test passed 230 of 235 on a record from a starved machine. Two of its doctors plant a stall at second 9, and that record's probe had its first receipt at second 18. Three erase parts of the wire that excused the record's own findings. Those five should be made independent of the record.

The simulator does not run the agreed time, toggle Pulsar's deduplication, shorten the week of names, ask for a schema, or put a topic's state back under a device that subscribes. It demands an exact count of drops only where no ack is in doubt. Its fingerprint leaves the metadata's records out.

## Single runs at 1a96068d

These ran once each on a machine of their own, whose host withheld between 32 and 290 s of the processors in each run. So they are not quiet figures, and every miss needs a second look.

| Run | Result |
|---|---|
| Two million topics attach, with 12 brokers | It had not ended after 105 s, and printed nothing. |
| 150,000 devices on four cores | 44.7 s, where the aim is 30. Each took 11.8 KB. |
| `clean-stop` | Java 0.64 s, Go 0.51 and Python 0.42, where the limit is 0.5. The balancer's moves took 0.43 s at most. |
| `broker-crash` | The worst stall was 0.28 s. It missed three limits: the last shard served after 0.25 s (0.12), **ten topics took 1.79 of etcd's transactions (1)**, and the others' p99 was 30 ms (22.5). |
| `catch-up` | It held, at 177 MB/s, with a p99 of 10.6 ms beside a quiet one of 10.8. |
| `zone-cut-off` | The zone's topics were back in 1.69 s. The others' p99 was 10.6 ms, and 13.3 after the heal, where the limit was 10.0. |
| The main job at 100,000 a second | **43.9 µs a message and a p99 of 25 ms**, beside the floor's 31.1 and 3.8. At 200,000 it fell behind. Whether that is the host or a step back is not known. |

## Failures

| Aim | Now | The next step |
|---|---|---|
| A silent rack and a pause of all disks cost one stall of 0.5 s | [One of 0.43 s](node-health.md) | On a busy machine the drill `silent-rack` missed its limits on p99, with 480 ms at the rack's return. Run it, `storage-restarts`, `silent-zones` and `packet-loss` on a quiet one. |
| A storage node's death costs 25 ms | 17 to 21 ms | |
| A clean stop costs default Java 0.5 s | [0.38 to 0.51 s](turns-at-a-clean-stop.md), and 0.47 s at the balancer's moves, with 0.2 s between messages and no other load | Run the drill `clean-stop`, which adds load, on a quiet machine. |
| A cut-off zone's topics are back in 2 s | 2.6 s on a busy machine, before [calls left a silent member of etcd together](silent-zones.md) | Run `zone-cut-off` on a quiet machine. A broker that talks to the lost member needs a second to notice. |
| A cut-off door costs 4 s | 3.0 to 3.6 s for Java and Python, and up to 25 s for Go | It has cases, but no drill. A shut door also fails the `subscribe` of Java's consumers with `AUTO_CONSUME`, which ask one address for the schema once; it could answer that before it hangs up. |
| Inheriting 10,000 topics costs 1 s, or 3 s without slack | [1.5 to 1.7 s, and 3 to 9 s](overload.md) | Make loading, lookups and attaches a third cheaper; their profile is flat. Weighing the sockets gained nothing. |
| Repair moves 42 MB/s for each survivor | 1.9 for young data | [Three racks cap any repair at 22](repair.md), because only one rack can receive. Data of a few hours now has more sources, by calculation. Data of under an hour still has four. |
| A returned zone refills at 30 MB/s a node | [36 on one machine](repair.md#a-zone-that-returns-empty), and 6 at full size | Repeat it at full size. |
| One slow disk makes repair 1.3 times as long | About twice on five nodes, and within the noise on twelve | Run `repair-beside-slow-disk` on a quiet machine. |
| Default clients leave a silent broker in 2 s | [1.3 s through a gateway](gateway.md), and up to 2.4 s for Go | Trace why living brokers close Go's connections as it returns. A gateway's own silent death costs its clients a minute, or 3.4 s with a standby that takes its address over. Tell the standby of the connections, so that it can call the idle ones back. |
| Overload costs no third copy | 4 of 56 simulated overloads fail, two of them with about ten copies missed | Trace them. |
| A subject that is short of memory can begin a transaction | [Idle blocks keep it](bugs/idle-blocks-refused-transactions.md) | Retire them when a charge is refused. |
| Aborts do not fill a namespace | Not begun | Page the void ranges out. |

[At full size](where-the-time-goes.md) the tail matters most. [The balancer now relieves starved brokers](balancer.md#it-gave-starved-brokers-more), and one topic's backlog [is now read ahead](reading-ahead.md). Neither has been timed at that size. The drills `catch-up`, `short-absence`, `drain` and `overload-on-one-core` have not run since reading and [the order of a lane's work](deliveries-first.md) changed, and the first two may now miss their limit on p99.

## The fleet

- [Half a year of history](history-in-the-bucket.md#figures) takes 9 GB in the brokers by calculation, where 3 were the aim. Over half is timelines. A volume's record still lists its topics, and each roll writes those lists. The next step is one volume for all history, with retention and the timeline resolved through its pages.
- [A restore](scrub.md#figures) no longer grows with the archive, but has not been run with 1,024 shards of 1,950 topics.
- [Feeds that are behind](packs-by-time.md#what-is-left) do not take turns when their rows outgrow the cache. One lane drains a feed from the bucket at 42 to 93 MB/s, where 100 were the aim. A shard should tell its log of a new feed at once, and not at its next look.
- [Two million topics](two-million-topics.md) attach at 32,000 a second on ten cores, which is just the aim, and have not been run at full size. The rival without etcd is five times as fast, but only its attach was built.
- When a broker dies among them, all topics are served within 2.2 s, but busy topics and feeds wait 0.8 s for their shard to be loaded, where the aim is 0.5.
- [Every broker mirrors all schemas](two-million-topics.md#schemas-at-this-size). That is free for a feed's sources, but two million topics with schemas of their own would take 600 MB in each broker, outside its budget. Its first copy must end before etcd compacts, which is a minute.
- [1,000 nodes](joins-and-polls.md) have not been run, and shards cannot split. A founding still grows with the square of the storage nodes, and every broker hears of every shard's roll.
- A storage node that restarts reads the whole catalogue from etcd again, although its file has nearly all of it. It and a rebuild also hold the whole catalogue in memory for a moment.
- [Names that are kept for a week](a-week-of-names.md) keep their volumes' pages loaded, which was not measured.
- [A relayed MQTT publish](a-devices-lane.md) costs 1.6 to 1.8 times one of Pulsar's protocol, and the aim is 1.2. Only a device that calls its topic's owner avoids that.
- Sessions still have 64 homes, and a snapshot writes a whole home in one turn. With 2 million devices that is 31,000 sessions, which was not measured.
- [A device takes 5 to 8 KB of its lane's heap](a-fleet-comes-online.md), but 13 KB of resident memory, and 27 with TLS, a will and a filter. The aim is 6, and 4 more with TLS.
- [An HTTP publish of one message](http-publishing.md#standing-producers) costs 150 µs on a busy topic and as much as before on a quiet one. The aim is 60.
- The simulator moves devices between lanes, but has no planted bug for that, and reaches neither a full gate nor a session's 65th topic.
- `deploy/haproxy.cfg` carries no MQTT. The gateway and the chart do.

## Bytes and syncs

- **A backlog from a real disk now [breaks the gate](reading-ahead.md#beside-010-on-a-quiet-machine) of the publishes beside it.** That is a step back from 0.1.0, and comes first.
- A topic's hot state has [not been laid out anew](lanes-last-microseconds.md#behind-gateways-and-a-stale-profile), and the yardstick has not run since the profile was recorded.
- [A gigabyte of large entries](copied-once.md) costs 10.5 CPU seconds with its data in memory, where the aim is 6. Most is the kernel's sending and waking.
- [A segment that is kept](written-once.md) is a new file, whose syncs are slower. The files of expired chunks could be reused.
- Storage costs one sync for each beat on every node. [Writing to half of the ring](syncs-by-load.md) at a time is designed, and needs four drills.
- 1,000 messages a second cost a small cluster about 0.7 cores, where the aim is 0.3 and [the floor](syncs-by-load.md#a-small-cluster) 0.44.

## Upgrades

[The drill of an upgrade](roster.md#the-drill) missed its limits in its first run, on a very busy machine. [The chart's job](roster.md) has never run in a container, and the image's `kubectl` has never been installed. The crates' version is still 0.1.0.

## Kafka's clients

[A forgotten producer cannot go on](bugs/a-forgotten-kafka-producer-cannot-go-on.md), [a late resend can stall Java](bugs/a-kafka-resend-fell-out-of-the-window.md), and nothing has been timed beside Kafka. [Their protocol](kafka.md) lacks transactions, the groups of KIP-848, which become Java's default in 5.0, DeleteRecords, fetch sessions, and compaction by `cleanup.policy`. Pulsar's compaction takes an empty value of theirs for a deletion, and a binary key for its namesake in Base64. No alert names a group that has been idle for long. A token is checked on the lane's own thread. The promise check records none of these clients.

## Operators' tools

- [A consumer's address](stuck-consumers.md#what-is-left) is hidden behind a gateway or a proxy, since the PROXY protocol is not read.
- Java's admin client still lacks an ID by time, the backlog's size from an ID, expiry up to an ID, truncation, a topic's own backlog quota, a quota by age, and a namespace's limit on unacked messages.
- A tenant has no budget over its namespaces. No page describes a second disk on one machine, and retiring a token key still cuts off clients that have a new token.
- `retention confirm` still needs etcd to list the limits. [`consume --to` a time](exporting.md) reads on to the topic's end.
- The console shows repair in generations, bytes a second and minutes, but not the bytes that are left. No test looks at it at a phone's width.

## The code and the manual

- [The cursor and the saved state have one owner each](owners-of-state.md), but the fields of `Topic`, `Shard` and `Subscription` are still public. No check sees a rare change that is made and never recorded; a snapshot could be compared with a replay of the commits before it.
- [The queue of receipts](the-steps-of-a-send.md) owns three of the five mechanisms that hold one back.
- The workarounds for deliveries, acks and a consumer's admission are not yet behind one hook each. Nobody has switched each workaround off under Go 0.22 and Java 5 to see whether it is still needed.
- The private terms have not been given the field's words.
- The runbooks, the architecture, the page on the protocol and the clients' tables of faults keep their terse style. A model that had not seen the project did ten tasks from the manual alone, and seven pages were mended for what had stopped it.
- The optimisation profile was recorded at `4aa9fd55`, and has no traffic of MQTT or Kafka.

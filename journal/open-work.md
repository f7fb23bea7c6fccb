# What is left on the way to 0.2.0

**This is a record** of what has been tried and is still open before release 0.2.0, after [two runs at full size](full-size.md). [The known issues](../docs/reference/known-issues.md) have what a user can meet. Each line links to the entry with the figures.

## After the second hunt

Testers found 141 scripts that broke a promise at `1ecf8a5c`. Of the 136 that ran again on the later work, 16 passed, and two of those only by chance. Six more testers then found about 50. [The expected failures](../tests/cases/expected-failures.txt) have what is still open, each with its cause in [a file of its own](bugs/README.md), and [the leads](leads-of-the-second-hunt.md) what nobody has followed.

### Losses and wrong answers that have a fix left to try

| Open | The next step |
|---|---|
| A frozen broker dates messages late, so they expire early (`expiry/frozen-broker-dates-late`). | Put a clock into the replies to appends. |
| **The fix for the clocks brought a wrong answer:** a date that is given in doubt outlasts the doubt (`expiry/doubt-dates-the-future`). It stays, since the old bug was a loss. | Roll when the doubt ends, since `Entries::stored_before` goes by a ledger's closing. |
| Kafka's offsets repeat after disks are put back in place. | Go by the change time of a file that each start rewrites. |
| A default Kafka group skips what came to a quiet partition with history. | Tell a member the place from which it last fetched. |
| KafkaJS drops records when a partition moves. | Pass a produce on to the new owner, so that no partition of a request fails alone. |
| Sends that cross a namespace's deletion are decoded wrongly. | Keep its schemas for a day. `namespaces::remove` now demands that its usage be zero. |
| One key is with two Key_Shared consumers. | Divide a batch at its delivery. To route only batches of one key by that key would break the order among Kafka's own records, which holds today. |
| A resend's receipt lacks its ID. | Save each fingerprint's generation. |
| `migrate` leaves a gap after retention, and does not copy older messages back. | Compare the two sides' starts. |
| Storage nodes that are set up by hand on one machine confirm alone, and relabelling nodes can end the rule of two racks. Neither has a test. | |
| K7, K12, K33, K35's partitions and K37 have a row of the known issues and no test. K22, K38, K48, K51, K63 and the console's rows 2, 3, 5 and 6 have neither. The numbers are those of the hunt's list. | Give them tests. |

### What the fixes still owe

- **Their cost is not measured.** `kafka = true` is now the default, which copies each entry once and adds 11 bytes. On a busy machine the main job took 39.2 to 46.4 µs a message, against 40.4 to 41.3 before. The top rate, large batches and MQTT's extra note for acks were not timed. The optimisation profile is stale.
- **These have had no independent attempt:** the mends of what the testers of the fixes found, a revocation's wait for its owners, the waiting attaches, a Produce of over 5 MiB, the gateways' checks, and the end of a partition after a takeover. The keeper's relief, `finalize` and the export's numbers were only read. The script that showed the keeper's bug no longer sets up, since `cluster init` refuses its racks.
- **`CONTROL=1` and the variants ran for only about half of the finds**, and several new tests were never seen to fail without their fix. The hunt's whole list has not run on the merged code.
- **Four replaced tests are a little weaker.** The clocks' test no longer checks `is_borne_out`. The owner's test of racks no longer drains a live last node. `archive/lost-node-has-no-history-to-repair` no longer notices empty generations that stay. The simulator's gaps of offsets need only a restore or a rebuild in the run.
- **A review of the last changes to tests found four more gaps.** Each has a small repair.
  - The scenario `behind` allows 20 s before a failover, so it misses a lane that its own backlog stalls for 2 to 10 s. Set that only where `DEFAULT_FAILOVER` is unset.
  - With a limit that evicts, the simulator's `Audit::check_gap` excuses every record that a Kafka group skips. Excuse only those beyond the limit. With retention, one unanswered deletion also ends that group's check.
  - No test of the gateways' releases covers `has_refuge` in `plan`. Let both brokers miss one check fewer than death takes, move two shards to a third, and demand that everything is kept.
  - `regions/two.py` no longer promotes a standby that has racks. Append `rack`, as `slow_links.py` does.
- `ledgerline consume` without `--to` should wait for a topic that does not exist yet. It fails instead, which the changelog says. Behind a socket it still acks what nobody has read.
- The weakened promises W1 to W29, the 15 passages that contradict each other, and the loosened checks other than C1, C2 and C7 have not been gone through.
- The checks still lack: `cluster status` against the disks, Kafka's topics that are deleted or grown, stretched input for MQTT and HTTP, a cap on the fuzzers' time, and MQTT in the secured case.
- CI's cases and scenarios have not had five runs beside other load. The drill `FitfulNodes` passes with its limit of 32 rolls, and has had 36 other seeds, not 100.
- `schemas/remade-namespace-misreads-a-resend` sometimes fails to set up, and should repeat its deletion.

### Tests that failed on a starved machine

The scenarios and CI's cases of `51ad9b32` ran once beside the simulator's tests, at a load of 200 to 330 on 32 cores, with stalled disks and a host that withheld up to a third of the processors. Of 387 cases one failed, and of 273 scenarios 15. The scenarios are marked `#[ignore]`, which is no fix, and the case is out of `ci.txt`. Trace them first, and enable them again.

| What showed | Where |
|---|---|
| etcd took longer than 750 ms, and the test did not try again. | The case `upgrade/dafac1f-losses`, `the_java_admin_client` and `the_catalogue_outlives_any_number_of_restores` |
| A request was refused or went unanswered, probably for the same reason. | `an_earlier_builds_topic_with_a_feeds_name_is_not_deleted_as_a_feed_and_can_grow`, `two_deletions_of_a_namespace_both_end_with_it_and_its_limits_go_too`, `a_file_system_that_runs_out_serves_recovery_and_reads_and_resumes_with_no_restart`, `many_honest_clients_send_and_receive_the_largest_messages_at_once` and `a_power_cut_leaves_what_many_shards_have_written_at_once` |
| A client's `start` or `verify`, or a repair, outlasted the test's patience. None is traced. | `etcd_is_lost_under_load_and_then_again_with_a_whole_rack`, `losing_each_member_in_turn_and_so_the_leader_interrupts_nothing`, `a_minute_without_quorum_interrupts_nothing`, `a_silent_node_is_replaced_and_a_second_can_then_be_lost`, `every_disk_is_corrupted_in_turn`, `every_disk_is_rolled_back_in_turn` and `no_two_seats_share_a_rack_and_so_a_whole_rack_can_be_lost` |
| No thread reached its eleventh `unlink`, so the fault was never dealt. It passed alone, and may depend on chance. | `a_failed_write_or_sync_stops_the_storage_node_and_is_never_acknowledged` |

**`it_answers_an_operators_five_questions` failed in CI on `51ad9b32`**, at a load of 150 to 210, and had passed in the run above. So did `what_a_killed_process_left_unsynced_is_synced_before_it_is_delivered`, which guards against a loss, and `the_same_with_the_default_memory_and_as_many_topics_in_each_lane_as_harbormesh_has`, which has not passed since its last change. Their messages were lost when the run was ended. All three are marked `#[ignore]`, which is no fix. Trace them, and enable them again.

**The 50,000 fresh seeds have not run on the merged code.** A run from seed 14330000000000 was ended after six minutes, to leave the machine to CI, and has no result.

### For the work on speed

`limits/` in the cases has the hunt's five limits, scaled to 4 GB, and two new ones: slow services keep a feed's turn, and busy lanes share one node beyond its rate.

## Older losses and wrong answers

| Open | The next step |
|---|---|
| etcd [calls a revoked member](bugs/a-certificate-could-not-be-revoked.md) for six seconds, and two other gaps only raise an alert. | Restart the members in turn. |
| A reader of Go's [was refused for its own attach](promise-check-runs.md#a-reader-that-was-in-its-own-way), once. | Add a reader that is asked to repeat its place to `topics/twice-broken-client-returns`, and deal the gateways' faults without TLS, so that the wire shows the order. |

Every fix up to `75643cee` has had [an independent attempt to break it](promise-check-runs.md#attempts-on-single-fixes), except the doubt about the schemas of an old feed's source. The attempt on a feed's declaration also holds without that fix, and no write was made to fail under the file that stays open. No test asserts that one wrong clock moves the time by only about a second. A real replicator has not met the refusal of chunks, and Go's own suite has not run since its plain acks are refused.

The broker that writes the restore points [grew by 2 MiB a minute in a soak](promise-check-runs.md#thirty-minutes-with-rolls-deletion-and-a-bucket), while the others stayed flat. Profile its heap.

The promise check's self-test [passes 257 of 258](promise-check-runs.md#the-self-test-on-a-starved-record) on a record from a starved machine. The doctor `start_rusts_reader_again` still depends on the record. The excuse `rust_repeated` takes minutes where a reader has many repeats, and should use an index. The scenario `gateway` has never passed, and no scenario has run on release 0.2.0 on a quiet machine. [The check fails for reasons of its own](promise-check-runs.md#release-builds-of-020): Go's consumers that wait for each ack's receipt cannot read a feed in the time allowed, and several excuses need a wire that TLS hides. Give those consumers a load that they can carry, and a limit as strict.

The simulator does not run the agreed time, toggle Pulsar's deduplication, shorten the week of names, ask for a schema, or put a topic's state back under a device that subscribes. It demands an exact count of drops only where no ack is in doubt. Its fingerprint leaves the metadata's records out.

## What the run at full size left

These come first, in this order. [That entry](full-size.md#the-run-on-the-final-code) has the evidence.

| Open | The next step |
|---|---|
| After a takeover, a fleet's producers [wait for pages from the bucket](returning-producers-and-pages.md). The square in that wait is mended, but timed only on one machine. | Run the fleet again, and make a drill of that trial. Then read a page only at the first resend. |
| In an overload the balancer moved 2,700 shards in ten minutes, and every move added work. | Move nothing to a broker whose last shards still have attaches waiting, and nothing at all while most brokers are full. |
| Without a fault, one topic's deliveries waited for 65 s. | Log why a subscription's read waits. Suspect the background window, which jitter keeps shut, after a move. |
| Under the fleet, storage nodes read nearly six times what they append. | Count the reads by their class. |
| The main load takes 41 cores, and sharing storage nodes did not take effect. | Log why each lane leaves the shared nodes. |
| Every broker hears of every disk's mark, which is 220,000 events a second from one member among 1,000 nodes. [The cure](joins-and-polls.md) wrote a new key before finalizing, and was taken out. | Bring `d4345ef8` back, as a part of level 3. |
| Two million topics come online in 112 to 176 s, and no small step reaches 60. | Finish [the rival](two-million-topics.md#the-rival). |
| The repair of a dead node has no figure at that size since it reads in order, and a wiped zone refilled at 10 MB/s a node. | Run both without an overload, and with five minutes of retention. |

## Single runs at 1a96068d

These ran once each on a machine of their own, whose host withheld between 32 and 290 s of the processors in each run. So they are not quiet figures, and every miss needs a second look.

| Run | Result |
|---|---|
| Two million topics attach, with 12 brokers | It had not ended after 105 s. It printed only once it had deleted them too, which takes over two minutes at the known rates. It now logs its progress. On a busy machine it fell to 1,000 a second for 70 s, probably because [some brokers starved](full-size.md). |
| 150,000 devices on four cores | 44.7 s, where the aim is 30. Each took 11.8 KB. |
| `catch-up` | It held, at 177 MB/s, with a p99 of 10.6 ms beside a quiet one of 10.8. |
| The main job at 100,000 a second | **43.9 µs a message and a p99 of 25 ms**, beside the floor's 31.1 and 3.8. At 200,000 it fell behind. Whether that is the host or a step back is not known. |

## Failures

The figures marked *quiet* are one run each of `make drills`' scenes, at `7e4b1039` with the mend of waiting acks. The build was a release without the profile or link-time optimisation, the data was in memory, and two drills at a time had 16 cores each of an undisturbed EPYC.

| Aim | Now | The next step |
|---|---|---|
| A silent rack and a pause of all disks cost one stall of 0.5 s | [One of 0.43 s](node-health.md). [Quiet](quiet-drills.md): the p99 after the rack's return was 13.8 ms, where 8.1 are allowed. | Run `silent-rack`, `storage-restarts` and `silent-zones` again with the profile. Each missed a limit, the last two narrowly. |
| A storage node's death costs 25 ms | 17 to 21 ms | |
| A clean stop costs default Java 0.5 s | Quiet: [0.39 s](turns-at-a-clean-stop.md), and 0.32 s at the balancer's moves. Go took 0.34 s and Python 0.22. | Repeat it three times. |
| `broker-crash` holds its limits | Quiet: the worst stall was 0.15 s. It [misses three limits](takeover-cost.md#the-transactions): the last shard served after 0.131 s (0.12), ten topics took 1.24 of etcd's transactions (1), and the others' p99 was 13.6 ms (7.0). | Spare the storage nodes' second read where nothing would be deleted. |
| Among 42 brokers, a killed one costs 0.25 s and a paused one 1.2 s | The last shard served after 0.59 s and 1.5 s, and half of them after 0.17 and 0.97 | Read the new steps in the log of the slowest takeovers. |
| An upgrade stalls no topic for over 1 s | [3.8 to 30 s](roster.md#the-drill), in all runs on a starved machine | Run `upgrade` on a quiet machine, and allow it six minutes. |
| A minute at twice the capacity keeps 90% of the throughput | Quiet: in `long-overload` the worst 10 s had 67 and 73% of the best. The longest stalls were 6 and 5 s. | Trace [the dip between its 10th and 25th second](quiet-drills.md#backlogs). Give the load more threads, since it limits the best seconds. |
| A cut-off zone's topics are back in 2 s | Quiet: 1.19 s. The others' p99 was 6.5 ms, and 4.9 after the heal, where 10.5 are allowed. | On twelve shared cores it was 26 ms after the heal, while all shards rolled within 2.3 s. Slower rolls would put the third copy off. |
| A cut-off door costs 4 s | 3.0 to 3.6 s for Java and Python, and up to 25 s for Go | It has cases, but no drill. |
| Inheriting 10,000 topics costs 1 s, or 3 s without slack | [1.5 to 1.7 s, and 3 to 9 s](overload.md) on a quicker machine. [Quiet, without the profile](quiet-drills.md#inheriting-10000-topics): 4.6 to 13 s, and 17 s. It is no step back. | The last shard serves only after 2 s. Find out what loading waits for, and why the survivor sometimes stays slow for eight seconds. Then time the two rivals on a quiet machine. |
| Repair moves 42 MB/s for each survivor | 1.0 to 1.9 for young data, before [sources were read in order](repair.md#sources-are-read-in-the-order-of-their-disks), which halved the time on one machine | Repeat it at full size. Three racks cap any repair at 22, unless resting nodes may pass the limit. Trace the p99 of 13 to 78 ms after a node's death among 60,000 topics. |
| A new storage node gets 90% of an old one's load within a minute | [Quiet](quiet-drills.md): 335% | See whether the loads even out later. |
| A returned zone refills at 30 MB/s a node | [36 on one machine](repair.md#a-zone-that-returns-empty), and 10 at full size, in an overload | Repeat it without one. |
| One slow disk makes repair 1.3 times as long | [Quiet](quiet-drills.md): 1.02 times. It was about twice on five nodes. | |
| Default clients leave a silent broker in 2 s | [1.3 s through a gateway](gateway.md), and up to 2.4 s for Go | Go's extra time is [the hang-up when a topic moves back](bugs/attach-overtook-its-own-sends.md#why-the-hang-up-stays). A gateway's own silent death costs its clients a minute, or 3.4 s with a standby that takes its address over. Tell the standby of the connections, so that it can call the idle ones back. |
| Overload costs no third copy | [3 of 56 simulated overloads fail](node-health.md#the-overloads-that-fail), two of them with 3 and 13 copies missed | Place by load during a shortage, and have a node that is far behind read its lanes in turn. |
| Aborts do not fill a namespace | Not built | [Page the void ranges out](bugs/aborts-stopped-a-namespaces-transactions.md). |

[At full size](where-the-time-goes.md) the tail matters most. [The balancer now relieves starved brokers](balancer.md#it-gave-starved-brokers-more), and one topic's backlog [is now read ahead](reading-ahead.md). On a quiet machine `catch-up`, `short-absence` and `drain` [missed their limits](quiet-drills.md#backlogs). One cause is mended since, so run them again, and `overload-on-one-core` too.

## The fleet

- [Half a year of history](history-in-the-bucket.md#packing-what-stays-in-memory) takes 3.5 to 3.9 GB in the brokers by the sizes of its structures, where 3 were the aim. No real broker has been weighed since they were packed, and nobody has timed what unpacking costs a feed's backlog. A volume's record still lists its topics, and each roll writes those lists. One volume for all history is not built.
- [A wide restore](scrub.md#a-wide-restore) has been timed only up to 500,000 topics, with few generations in each shard, and a bucket without delay.
- [Feeds that are behind](packs-by-time.md#taking-turns) take turns, but no seed of the simulator reaches a wait. One lane drains a feed from the bucket at 42 to 93 MB/s, where 100 were the aim. A shard should tell its log of a new feed at once, and not at its next look.
- [Two million topics](two-million-topics.md) attach at 32,000 a second on ten cores, and at 11,000 to 18,000 at full size. The rival without etcd is five times as fast, but only its attach was built.
- When a broker dies among them, all topics are served within 2.2 s, but busy topics and feeds wait 0.8 s for their shard to be loaded, where the aim is 0.5.
- [Every broker mirrors all schemas](two-million-topics.md#schemas-at-this-size). That is free for a feed's sources, but two million topics with schemas of their own would take 600 MB in each broker, outside its budget. Its first copy must end before etcd compacts, which is a minute.
- [1,000 nodes](full-size.md#1000-nodes) are founded in time, and carry a light load. Shards cannot split. A founding still grows with the square of the nodes, and every broker hears of every shard's roll. The simulator's mirrors still follow the wide range of keys, so only a unit test and the cases check the narrow one.
- The trial of 600,000 new topics on 24 brokers and three cores has not been seen to end with this code. Beside a load of 160 nothing attached in its first 10 s. At real-time priority it attached 4,300 a second, until it was cut off at 352,000, and its last two seconds were slow. Run it on a quiet machine.
- A storage node that has been down for over a minute, or restarts in an idle cluster, reads the whole catalogue from etcd again. A roll call and a rebuild hold the whole catalogue in memory for a moment.
- [Names that are kept for a week](a-week-of-names.md) keep their volumes' pages loaded, which was not measured.
- [A relayed MQTT publish](a-devices-lane.md) costs 1.6 to 1.8 times one of Pulsar's protocol, and the aim is 1.2. Only a device that calls its topic's owner avoids that. Among 42 brokers [a frame holds fewer than two notes](a-devices-lane.md#what-goes-into-one-frame), and each link carries mail only one way.
- [A home of 31,000 sessions](a-large-home.md#what-is-left) is copied in turns of 4 ms, but taking its shard over has turns of over 100 ms.
- [A device takes 5 to 8 KB of its lane's heap](a-fleet-comes-online.md), but 9 to 13 KB of resident memory, and 27 with TLS, a will and a filter. The aim is 6, and 4 more with TLS. 150,000 new ones take 45 s on four cores, and the aim is 30.
- [An HTTP publish of one message](http-publishing.md#standing-producers) costs 150 µs on a busy topic and as much as before on a quiet one. The aim is 60.
- The simulator reaches neither a full gate nor a session's 65th topic.
- `deploy/haproxy.cfg` carries no MQTT. The gateway and the chart do.

## Bytes and syncs

- **A backlog of 100 partitions from a real disk still [broke the gate](reading-ahead.md#why-publishes-suffered) in two runs of five**, with 15 and 19 ms. Test whether the deletion of an earlier backlog is the cause. Backlogs beside publishes go at 240 to 680 MB/s, where the aims are 500 and 1,200.
- **The main job is [slower than in 0.1.0](figures-of-0.2.0.md#the-main-job)**, and costs 12 to 17% more at 150,000 a second. Bisect that rate from `1ecf8a5c`.
- One overloaded topic's consumer [got only 0.83 and 0.30 of what was acknowledged](figures-of-0.2.0.md#streams-and-backlogs), and publishes beside one topic's backlog once had a p99 of 152 ms. Trace both, and time a returning subscription on a quiet machine.
- A message costs 1.3 to 1.5 times the floor's CPU, where the aim is 1.2. [The entry on prefetches](prefetches-that-arrive.md) lists what is left: a commit after an ack visits the whole topic, mimalloc splits huge pages, and Go's reader still waits for its first ack.
- [A gigabyte of large entries](copied-once.md) costs 10.5 CPU seconds with its data in memory, where the aim is 6. Most is the kernel's sending and waking.
- [A segment that is kept](written-once.md) is a new file, whose syncs are slower. The files of expired chunks could be reused. That does not explain the slow publishes beside a backlog.
- Busy lanes now [share as few nodes as their load needs](syncs-by-load.md). A cluster with two racks does not, and no run has lasted through an hour's turn. It saved nothing at full size.
- 1,000 messages a second cost eleven nodes 1.1 cores, where the aim is 0.3 and [the floor](syncs-by-load.md#a-small-cluster) 0.44.

## Upgrades

**Level 2 may still grow by appending, and must be frozen at the release**, by the first line of its golden files. Level 3 has no folder in the golden tests yet. [A fixture and a bucket](../tests/fixtures/1ecf8a5c) that `1ecf8a5c` wrote open in CI, and `upgrade/early-build-is-mixed-by-mistake` mixes its nodes with this build's outside CI. That case has no client of Kafka's.

[The drill of an upgrade](roster.md#the-drill) missed its limits in its first run, on a very busy machine. [The chart's job](roster.md) has never run in a container, and the image's `kubectl` has never been installed.

## Regions

Neither [three regions](regions.md#what-is-left) nor [a far rack](far-rack.md#what-is-left) has run at full size. On a quiet machine [two drills of cuts held](quiet-drills.md), and the far rack's have not run there. On a starved one, both drills of a promotion with 1,024 shards lost more than their 3 s, and a debug build missed the gate. The drill of latency fails under BBR. One machine copies the far rack's entries, and at full size it would need 12 Gbit/s.

## Migration

- [The pause for 10,000 topics](migration.md#figures) must be measured with release builds on a quiet machine. The way back took 76 s, where the aim is 30.
- The tables of compacted topics, feeds, terminations and the offsets of Kafka's groups are refused and not carried.
- Only Python's client has checked a migration, with one broker on each side and no proxy or gateway. Encrypted messages have not been tried. The cases with a real Pulsar take minutes, and are not in CI.
- The simulator does not send `SkipBefore` or `WeighFrom`, and no test covers them for a view or in merged history.

## Kafka's clients

These clients have been [timed beside Kafka](kafka.md#beside-kafka) only with data in memory. The simulator's clients neither delete records nor resend beyond five batches, and their assignments name no partitions, so only tests on the rig hold those rules. [Their protocol](kafka.md) lacks transactions, the groups of KIP-848, which become Java's default in 5.0, fetch sessions, a topic's own `max.message.bytes`, compressed fetches, and compaction by `cleanup.policy`. The promise check records only librdkafka.

## Operators' tools

- [A consumer's address](proxy-protocol.md#what-is-left) is hidden behind a gateway whose kernel forwards.
- Java's admin client still lacks a topic's own backlog quota, a quota by age, a namespace's limit on unacked messages, and [truncation of a topic that keeps acked messages](operators-last-calls.md). Each is refused.
- An MQTT wildcard such as `trucks/+/gps` over a topic for each truck is refused, and not served from a feed.
- A tenant has no budget over its namespaces. No metric shows who still uses an old token key.
- `retention confirm` still needs etcd to list the limits. [`consume --to` a time](exporting.md) reads on to the topic's end.
- The console shows repair in generations, bytes a second and minutes, but not the bytes that are left. No test looks at it at a phone's width.

## The code and the manual

- [The cursor and the saved state have one owner each](owners-of-state.md), but the fields of `Topic`, `Shard` and `Subscription` are still public. No check sees a rare change that is made and never recorded; a snapshot could be compared with a replay of the commits before it.
- [The queue of receipts](the-steps-of-a-send.md) owns three of the five mechanisms that hold one back.
- The workarounds for deliveries, acks and a consumer's admission are not yet behind one hook each. Nobody has switched each workaround off under Go 0.22 and Java 5 to see whether it is still needed.
- Only three of a dozen private terms have been given the field's words.
- A model that had not seen the project did ten tasks from the manual alone, and seven pages were mended for what had stopped it. The runbooks, the architecture, the page on the protocol and the clients' tables of faults were rewritten after that, and nobody has tried them in the same way.
- The optimisation profile was recorded at `b6d4eb17`, before the release's last changes. It has no traffic of Kafka's clients.

# The limits that were set for 0.2.0

**This is a record** of every limit that was set for release 0.2.0, with its final figure. The misses come first. [What is left](open-work.md) has the next step for each.

A limit counts as missed if any part of it was, or if its worst run was. "Not measured" means that no run could judge it. Many figures are single runs, on a shared machine, of a commit before the last. The linked entry has each one's commit and method. [The page on performance](../docs/concepts/performance.md#the-workload) explains *the gate* and *the floor*.

| Result | Area | Limit | Aim | Final figure | What was tried |
|---|---|---|---|---|---|
| **Missed** | Losses | The README lists no loss or wrong answer of the server's | None | It lists two wrong answers: [a message at QoS 2 that is stored twice](bugs/open-seeds.md) after an upgrade and a rebuild, and [a reader of Go's that was refused for its own attach](promise-check-runs.md#a-reader-that-was-in-its-own-way). An upgraded cluster also keeps some losses of 0.1.0 until it is finalized. | The 29 that were known at 0.1.0 have [a file each](bugs/README.md). The rest came from [fresh seeds](bugs/open-seeds.md). |
| **Missed** | Losses | Fresh seeds of the simulator pass | 300,000 and 50,000 in each other mode, and 500,000 on the last commit | The last simulated code ran 32,000, and 3,000 in each of eight modes. The one at QoS 2 failed, and is the product's and open. Six of about 108,000 had failed in the commits just before, of which four were the product's and are mended, and two were the checker's. | [Each failing seed](bugs/open-seeds.md) |
| **Missed** | Losses | Each fix has an independent attempt to break it | All | All but three: the doubt about the schemas of an old feed's source, [a page that is given up](bugs/a-lost-page-moved-the-anchor.md), and [a deposed owner's scrub](bugs/a-deposed-owner-vouched-for-the-archive.md), where the attempt proved nothing | [The attempts](promise-check-runs.md#attempts-on-single-fixes) |
| **Missed** | Failures | A storage node is killed or restarted, with 1,024 shards | 25 ms | 21, 19 and 17 ms for a kill, but 25.9 ms in a series of restarts | [Rolls take turns](node-health.md#rolls-take-turns). |
| **Missed** | Failures | A broker inherits 10,000 topics, with capacity to spare; with none | 1 s; 3 s | 5.1 and 13 s with a quarter to spare; 16.7 s with none. With the profile, on a busy machine, the first took 3.4, 11 and 14.6 s. | [Two rivals gave late sockets a second read](quiet-drills.md#inheriting-10000-topics), and gained nothing. |
| **Missed** | Failures | A broker's machine dies silently, under default Java, Go and Python | 2 s, for a fifth more CPU | 1.3 s, but up to 2.4 s for Go. The CPU is a fifth more if the clients count, and 29% more of the servers' alone. | [Five designs were built](gateway.md#the-options). |
| **Missed** | Failures | A cut-off broker's door lets its clients go | 4 s | 3.0 to 3.6 s for Java and Python, and up to 25 s for Go | [The door closes its connections](bugs/a-cut-off-door-held-its-clients.md). |
| **Missed** | Failures | A minute at twice the capacity | 90% of the throughput, and no topic starves | The worst 10 s had 73% of the best. The longest stall was 5 s. | [Deliveries come first](deliveries-first.md). [The drill](quiet-drills.md) |
| **Missed** | Failures | Full disks can still be read | Always | Not if another program has filled them | [The bug](bugs/another-program-filled-the-disks.md) |
| **Missed** | Failures | An overload costs no third copy | None is missed | 2 of 56 simulated overloads missed 3 and 13 copies, and a third sent too many bytes. | [The overloads that fail](node-health.md#the-overloads-that-fail) |
| **Missed** | Failures | The scripts that reproduce stalls pass | All four | Three. The fourth waits for an unanswered upload to be repeated under the same name, and it is repeated under another. | Nothing |
| **Missed** | Fleet | 150,000 new MQTT devices on four cores | 30 s, and no collapse | 44.7 s, without a collapse | [A crowd waits at its edge](a-fleet-comes-online.md). |
| **Missed** | Fleet | A broker dies among 2 million topics, on six lanes | Busy topics and feeds in 0.5 s, and all in 3 s | 0.83 s until the shards were served, and 2.2 s for all, with a debug build | [Profiled, and nothing changed](two-million-topics.md#a-broker-dies-among-two-million-topics) |
| **Missed** | Fleet | 183 days of the fleet's history | 0.5 GB in etcd, and 3 GB in the brokers | 0.4 to 0.5 GB, and 3.5 to 3.9 GB, by calculation | [Earlier merges, and packed lists](history-in-the-bucket.md) |
| **Missed** | Fleet | A feed's backlog from the bucket | 1.3 bytes read for each, 100 MB/s a lane, and five times the live rate | 1.0 bytes, 42 to 93 MB/s, and 21 to 36 times | [Three layouts of a pack](packs-by-time.md) |
| **Missed** | Fleet | A broker's CPU for a relayed MQTT publish | 1.2 times Pulsar's protocol | 1.6 to 1.8 times | [A device moves to its topic's lane](a-devices-lane.md). That entry has Mosquitto and NATS too. |
| **Missed** | Fleet | A connected device's memory | 6 KB, and 4 more with TLS | 9 to 13 KB, and 27 with TLS, a will and a filter | [Idle devices keep no spare memory](a-fleet-comes-online.md#memory). |
| **Missed** | Fleet | An HTTP publish of one message | 60 µs | 150 µs on a busy topic, and no gain on a quiet one | [Standing producers](http-publishing.md#standing-producers) |
| **Missed** | Fleet | One more storage node joins 96 | 1 MB from etcd | 1.1 MB, which grows more slowly than the nodes | [A few nodes witness a join](joins-and-polls.md). |
| **Missed** | Fleet | The scripts that reproduce the fleet's faults pass | All five | Four, of which one needed a second run. In the fifth no topic attached in 10 s, on a starved machine. | [Creations in bulk](two-million-topics.md) |
| **Missed** | Speed | The main job's highest rate within the gate | 0.8 of the floor | 0.76, 0.70 and 0.60 of the floor. **That is below 0.1.0** in two runs of three, which was not traced. | [Prefetches](prefetches-that-arrive.md), and a new profile. A topic's state was not packed into a few cache lines. [The figures](figures-of-0.2.0.md#the-main-job) |
| **Missed** | Speed | Its CPU for each message, at 100,000 a second | 1.2 times the floor | 1.48, 1.34 and 1.47 times, as in 0.1.0. At 150,000 a second it is 12 to 17% dearer than 0.1.0. | The same. [The figures](figures-of-0.2.0.md#the-main-job) |
| **Missed** | Speed | The highest rate within the gate from 48 sockets | 0.7 of the floor | 0.42 to 0.49 of the floor | [Deliveries come first](deliveries-first.md), and the prefetches. [The figures](figures-of-0.2.0.md#from-48-sockets) |
| **Missed** | Speed | Batches of 1 KB messages on 100 partitions | Twice Kafka with syncs, and level with Kafka without | 478, 430 and 383 MB/s. That is 2.11, 1.90 and 1.54 times Kafka with syncs, and 1.16, 0.60 and 0.41 times Kafka without. | Large entries are [written once](written-once.md) and [copied less](copied-once.md). [The figures](figures-of-0.2.0.md#streams-and-backlogs) |
| **Missed** | Speed | Their publish p99 at half of that rate | 5 ms | 1,607, 3,048 and 3.9 ms, just after an overload | Not traced. [The figures](figures-of-0.2.0.md#streams-and-backlogs) |
| **Missed** | Speed | CPU for each of their gigabytes | 6 s | 7.8 to 8.2 s | [Fewer copies, and three other hashes](copied-once.md) |
| **Missed** | Speed | One topic, as delivered, also in an overload | 0.9 of Kafka, and all that is acknowledged | 228 MB/s of 275 that were acknowledged, and 78 of 255. Kafka delivered 618 and 531. | [Deliveries come first](deliveries-first.md). The shortfall was not traced. [The figures](figures-of-0.2.0.md#streams-and-backlogs) |
| **Missed** | Speed | A cold backlog beside publishes that keep the gate: 100 partitions; one | 1,200; 500 MB/s | 764 to 854 MB/s; 523, 470 and 185, the last with a publish p99 of 152 ms | [Reading ahead, without a fixed cap](reading-ahead.md). [The figures](figures-of-0.2.0.md#streams-and-backlogs) |
| **Missed** | Speed | Every topic catches up, within the gate | 5 times the live rate | 10 to 13 times, but with a publish p99 of 81 to 129 ms. After the mend of that it was 2.4 to 4.3 times, on a machine too busy to judge the p99. | [Reading ahead](reading-ahead.md), and then [a stopped subscription leaves the tail cache](tail-cache.md). [The figures](figures-of-0.2.0.md#other-shapes) |
| **Missed** | Speed | The auditor's `steady`, with the Java client | 45 µs | 88 µs, in one run | Nothing was done for this shape alone. |
| **Missed** | Speed | 1,000 messages a second on 11 nodes | 0.3 cores | 1.05 to 1.11 cores, where 0.1.0 takes 1.09 to 1.15 | [Three options were reckoned, and none built](syncs-by-load.md#a-small-cluster). |
| **Missed** | Speed | Go's reader opens; reads after a seek | No guessed wait. Pulsar takes 8 and 12 ms. | 106 and 485 ms, as in 0.1.0 | [No cheaper proof was found](reading-ahead.md#what-is-left). |
| **Missed** | Full size | The main load for ten minutes, from 129,000 sockets | 28 cores, and a p99 within twice the echo's | 41 cores for twelve minutes from 9,600 sockets. The p99 was 372 ms for publishes and 783 for deliveries, beside the echo's 126. The long delivery stall was not traced. | [The run](full-size.md#the-run-on-the-final-code), [syncs by the load](syncs-by-load.md), and [patience with brief stalls](brief-slowness.md) |
| **Missed** | Full size | A broker is killed | 0.25 s | 0.59 s for the last shard, and 0.17 for half of them | [The run](full-size.md#the-run-on-the-final-code), and [a takeover's cost](takeover-cost.md) |
| **Missed** | Full size | A broker is paused for 20 s | 1.2 s | 1.5 s for the last shard. Earlier commits took 1.04 and 1.25. | [The run](full-size.md#the-run-on-the-final-code) |
| **Missed** | Full size | Every topic catches up | 5 times the live rate, with a p99 within 1.3 times quiet | 1.8 times the rate, and 1.8 times the p99 | [Reading ahead](reading-ahead.md) |
| **Missed** | Full size | A storage machine with only young data is destroyed | 42 MB/s a survivor, with a p99 within 1.5 times quiet | 1.0 and 2.0 MB/s, before sources were read in order. In the last run the data had expired before repair began. | [Sources are read in order](repair.md#sources-are-read-in-the-order-of-their-disks). |
| **Missed** | Full size | 2 million new topics come online | 60 s, with established topics within the gate | 156 and 176 s, and 112 on quieter hosts. No established topics ran beside them. | [Creations in bulk, and a rival without etcd](two-million-topics.md) |
| **Missed** | Full size | The fleet's rate, for ten minutes | 3 million a second, on 240 cores | 1.8 million, on about 100 cores, with stalls of up to six minutes | [The run](full-size.md#the-run-on-the-final-code). [Its worst cause](returning-producers-and-pages.md) was mended afterwards. |
| **Missed** | Full size | Each zone is cut off and healed, and one is destroyed | Its topics in 2 s, the others within twice quiet, and a refill at 30 MB/s a node | The last shard was served after 4.4, 17 and 10 s, and the others' p99 was up to 6 s. Wiped disks refilled at 4 to 18 MB/s. | [One model of a node's health](node-health.md), and afterwards [cheaper waits for pages](returning-producers-and-pages.md) |
| **Missed** | Full size | 1,000 nodes | Founded in 2 minutes, CPU within 20% of 120 nodes', and 0.5 s for a killed broker | 987 nodes were serving in 20 s, at half the CPU for each message, under a light load. A killed broker cost 0.54 s. | [A lane pings only its circle](a-lanes-circle.md). [What else grew with the square](joins-and-polls.md#1000-nodes) |
| **Missed** | Final checks | An independent promise check of the last commit | No promise breaks | 6 of 17 runs were clean, and none lost or doubled a message. Seven scenarios did not run, and only one short run had the final product. | [The runs, and the cause of each failure](promise-check-runs.md#release-builds-of-020) |
| **Missed** | Final checks | Thirty minutes at 70% of the highest rate, with rolls, deletion and a bucket | Within the gate in every minute, with flat memory | It ran only at a low rate on a busy machine. Storage nodes and two brokers stayed flat, but the broker that writes restore points grew from 150 to 202 MiB, which was not traced. | [The runs](promise-check-runs.md#release-builds-of-020) |
| **Missed** | Final checks | The page on performance has only figures of 0.2.0, beside the peers | All | The floor, Kafka and NATS ran beside 0.2.0. The figures beside Pulsar, and those with Kafka's clients, are of earlier commits. | [The figures](figures-of-0.2.0.md) |
| **Missed** | Final checks | The model checks pass | All shapes | 16 shapes hold, and none failed. The run was ended after 25 minutes, before the larger histories, rebuilds and merges. | [The model check](model-check.md) |
| **Missed** | Upgrades | The stalls of that upgrade | 1 s, or 3 s where a broker of 0.1.0 stops | Up to 30 s, and 9.8 s where 3 are allowed. Every run that ended was on a starved machine. | [The drill](roster.md#the-drill) |
| **Missed** | Regions | Publish p99 over three regions | The nearest round trip and 15 ms | The round trip and 6 to 10 ms under Reno, but the round trip and 18 to 33 ms under BBR | [Owners stay at home](regions.md#figures). [The drill](quiet-drills.md) |
| **Missed** | Regions | One of three regions is lost, or a line is cut | Nothing lost, and a stall of 3 s | Nothing was lost. Pulsar's clients stalled for 2.4 s at most, but librdkafka for 60 to 64 s. | [Four changes, each timed](regions.md#figures) |
| **Missed** | Regions | Home is lost, with a far rack | 3 s of messages, and served in 60 s | 0.7 to 2.9 s with 32 shards, but 4.6 and 13.1 s with 1,024 on an overloaded machine. Served in 29 to 51 s. | [Far points](far-rack.md#figures) |
| **Missed** | Migration | The pause for 10,000 topics that are caught up | 30 s | 27 and 66 s in, and 76 s back, with a debug command on a starved machine | [Resets in place of acks, and more workers](migration.md#figures) |
| **Missed** | Code | A topic's state has one owner | Private fields, one queue of receipts, and one hook for each event | The cursor and the saved state have one owner each. The fields of `Topic` are still public, and the queue owns three mechanisms of five. | [Owners of state](owners-of-state.md), and [the steps of a send](the-steps-of-a-send.md) |
| **Missed** | Code | A dozen private terms get the field's words | All | Three were renamed. | The commit `0d50867c` |
| **Missed** | Operators | A stuck consumer is found in one command | With its address, also behind a proxy | It is found. Its address shows behind HAProxy and a relaying gateway, but not behind a gateway whose kernel forwards, which is the default. | [Stuck consumers](stuck-consumers.md), and [the PROXY protocol](proxy-protocol.md) |
| **Missed** | Operators | The command line does everyday work | Partitions, feeds and JSON; policies through the admin API; repairs in bytes and minutes | All of it, except that `retention confirm` still needs etcd, and repair shows no bytes left. The export's speed was not measured. | [Exporting](exporting.md) |
| **Missed** | Operators | The calls of Java's admin client that mend a backlog | Seven | Three, and truncation where the retention is 0. A topic's backlog quota, a quota by age and a namespace's limit on unacked messages are refused. | [The last calls](operators-last-calls.md) |
| **Missed** | Operators | Retiring a token key spares clients that have a new token | All clients | Pulsar's clients stay. Those of MQTT and Kafka still reconnect. | [The broker asks for a new token](operators-last-calls.md). |
| **Missed** | Kafka | The highest rate with Kafka's own client | 0.8 of Kafka's | 0.64, 0.86 and 0.86. The host was disturbed in the first run. | [Conversion at the edge](kafka.md#beside-kafka) |
| **Missed** | Kafka | The p99 at half of that rate | Half of Kafka's | 0.79, 0.01 and 0.26 of it, in the same runs | [The same](kafka.md#beside-kafka) |
| Not attempted | Failures | Aborts do not fill a namespace's memory with age | At any age | They fill it after some 200 million entries. | [A design only](bugs/aborts-stopped-a-namespaces-transactions.md) |
| Not attempted | Operators | A wildcard over a topic for each truck is served from its feed | Served | It is refused. | Nothing |
| Not attempted | Operators | A tenant has a budget over its namespaces | Rates, topics and bytes | None | Nothing |
| Not measured | Fleet | A restore or a hand-over | 2 minutes at any size | 12 s for 8 GB, and 25 s for 500,000 topics. Not timed at the fleet's size. | [The scrub vouches for old data](scrub.md). |
| Not measured | Final checks | Directories and buckets of `dafac1f`, `451d1bec` and 0.1.0 open whole | All three | CI opens the first and data of 0.2.0, and upgrades a running 0.1.0. It has no data that `451d1bec` wrote. | [The upgrade level](upgrade-level.md) |
| Not measured | Final checks | `make demo` and `make test` pass in a fresh clone | Both | `make test` passed in a clone that shared its fetched tools, and the demonstration's script with a binary that was built elsewhere. | [The run](promise-check-runs.md#the-package-and-the-demonstration) |
| Not measured | Final checks | `make long` and the clients' own suites pass | All | Not run | [Earlier runs of the suites](clients-own-suites.md) |
| Not measured | Regions | The gate holds with a far rack | Within the gate | No run on a quiet machine ended, and a debug build on a starved one missed the gate. | [Receipts do not wait for that rack](far-rack.md). |
| Not measured | Kafka | The Kafka clients' outside test suites pass | As behind the prototype | No run is recorded. | Nothing |
| Met | Losses | A typed consumer reads the right value while etcd has no quorum | Always | It does. | [Every broker mirrors the schemas](schemas-without-etcd.md). |
| Met | Losses | The workarounds hold under Go 0.22 and Java 5 | The cases pass | They pass. | [Each workaround names its releases](workarounds.md). |
| Met | Losses | The scripts that reproduce wrong answers pass | All, but for two faults of clients | 8 of 8, and 90 of 98 older ones. Two are the clients' faults, one holds once its batching is off, and five were not run. | [The runs](promise-check-runs.md#before-release-020) |
| Met | Failures | A zone is cut off, and returns | Its topics in 2 s, and the others within twice quiet | 1.19 s. The others' p99 was 6.5 ms, and 4.9 after the heal, where 10.5 are allowed. One run. | [One model of a node's health](node-health.md) |
| Met | Failures | A rack of storage is silent, and all disks pause for 0.4 s | One stall of 0.5 s | One of 0.43 s | [A stream goes at its quorum's pace](node-health.md#real-processes). [The drill](quiet-drills.md) missed two limits of its own on the time after that. |
| Met | Failures | A rolling restart of the storage nodes | Within the gate | A p99 of 5.3 ms for publishes and 15 for deliveries, in one run | [The drill](quiet-drills.md) |
| Met | Failures | A broker stops cleanly, under default Java | 0.5 s | 0.39 s, in one run | [Each shard has its turn](turns-at-a-clean-stop.md). |
| Met | Failures | A zone returns empty | 30 MB/s a node | 36 MB/s, in one run on one machine | [Targets get work as they finish it](repair.md#a-zone-that-returns-empty). |
| Met | Failures | Repair beside one slow disk | 1.3 times as long | 1.02 times among twelve nodes, in one run. Among five it took twice as long. | [Targets take over each other's work](repair.md#a-target-gets-work-as-it-finishes-it). [The drill](quiet-drills.md) |
| Met | Failures | A third more storage nodes join | 90% of an old node's load within a minute | 97% in one drill, and 335% in [another](quiet-drills.md) | [Every shard rolls once](node-health.md#new-nodes-take-their-share). |
| Met | Fleet | Deleting a namespace's topics | 20,000 a second | 27,000, and 17,000 on a busy machine. Topics with schemas of their own go at 1,700. | [Deletion by shard](two-million-topics.md#deleting-by-shard) |
| Met | Speed | Bytes written for each byte of such batches | 3.3 | 3.15 to 3.18 | [The journal's segment is kept](written-once.md). |
| Met | Speed | 300,000 messages of one topic drain beside 20 publishes a second | 2 s | 0.9 to 1.0 s alone, and 1.0 to 1.2 s beside the publishes | [The window does not wait for rare publishes](reading-ahead.md). |
| Met | Speed | The publish p99 from 48 sockets at 400,000 a second | Half of Kafka's | 0.32 to 0.46 of it. Kafka's generator ran up to 6 ms late, and in a run on a disturbed host our p99 was 10.8 ms and not 6 to 7. | [Deliveries come first](deliveries-first.md). [The figures](figures-of-0.2.0.md#beside-kafka-and-nats) |
| Met | Full size | Power cuts under load | 100 | 101, with nothing lost | [The cuts, and what they cannot show](power-cuts.md#the-third-run-segments-that-are-kept) |
| Met | Final checks | The installed package runs the main job | It does | It did, through a broker's kill, at `5ff6bd28`. Its systemd units were not run. | [The run](promise-check-runs.md#the-package-and-the-demonstration) |
| Met | Upgrades | Forward, back, forward and finalize, under load and kills, against the real 0.1.0 | Nothing is lost | Nothing is lost, in a case that CI runs. | [The upgrade level](upgrade-level.md) |
| Met | Migration | From Pulsar and back, through kills | No message is missed or repeated | None was. | [The source is asked what it would deliver](migration.md). |
| Met | Migration | One process copies | 100 MB/s | 120 MB/s in, and 163 back | [The same](migration.md#figures) |
| Met | Code | The metadata's decisions run in the simulator | Requests crash between their transactions | They do. | [Interrupted requests](interrupted-requests.md) |
| Met | Manual | A stranger does ten tasks from the manual alone | Each passage that stops them is rewritten | A model did the tasks, and seven pages were mended. Later rewrites were not tried in that way. | [The manual](../docs/README.md) |
| Met | Operators | An outage pages somebody, and the console names dead nodes | Without a living broker | It does. | [The roster](roster.md) |
| Met | Operators | MQTT over WebSocket | With TLS, tokens and a list of origins | It is served. | [MQTT over WebSocket](mqtt-over-websocket.md) |
| Met | Operators | Java 5's new API | Served, or listed as refused | [Listed as refused](../docs/develop/clients.md#what-is-refused) | Nothing else |
| Met | Operators | Each new admin call is timed with few and with many topics | All | Twelve calls took 1 to 86 ms beside 100 and 100,000 topics, and a feed's summary 0.6 s. | [The timings](operators-last-calls.md) |
| Met | Operators | The example has a live map in a browser | Tested in Chromium | It has, and a test follows it through a browser. | [The example](../examples/harbormesh/README.md#a-live-map) |
| Met | Operators | A second disk on one machine | A page | [It has one](../docs/operate/install.md#a-second-disk), whose steps have not been run under systemd. | A node for each disk |
| Met | Kafka | A broker is killed, under Kafka's client for Java | 0.5 s | 0.11, 0.11 and 0.08 s | [The same](kafka.md#beside-kafka) |
| Met | Kafka | What a cluster without Kafka's clients pays | 1% more instructions | 0.5% for the protocol and nothing for the stamp. A later count was within its noise. | [Counted on the rig](kafka.md#what-other-clients-pay) |
| Met | Kafka | Three clients, Connect, MirrorMaker and Streams run through kills | All | All do. | [What is checked](kafka.md#what-is-checked-and-where) |

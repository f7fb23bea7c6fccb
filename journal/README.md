# Journal

One file for each key decision: the problem and how we knew, every option with its numbers, why we chose one,
what failed, and what we guessed wrong. An option without a figure was rejected by reasoning and never built.

[The page on performance](../docs/concepts/performance.md) says who *Harbormesh* is and what *the gate* is. Commits are named by their hashes, and release 0.1.0 is `c27398b7`. The testers and reviewers of these pages were language models that had not written the code in question.

Begin with [the ten key decisions](../docs/internals/decisions.md), which gives each a paragraph and links to its entry here.

## Decisions

| About | Files |
|---|---|
| The ledger protocol | [generations](generations.md), [shards](shards.md), [the state ledger](state-ledger.md), [rolling](rolling.md), [failover](failover.md), [doubtful denials](doubtful-denials.md), [two waits](two-waits.md), [accepting loss](accepting-loss.md), [plain words](ledger-words.md), [sick machines](gauge.md), [false verdicts](false-verdicts.md), [a node's health](node-health.md), [brief slowness](brief-slowness.md), [a lane's circle](a-lanes-circle.md), [silent zones](silent-zones.md) |
| Disks | [storage layout](storage-layout.md), [shared chunks](shared-chunks.md), [large entries written once](written-once.md) and [copied once](copied-once.md), [syncs by the load](syncs-by-load.md), [one sync for each beat](one-sync-a-beat.md), [a node's memory](storage-memory.md), [stored formats](stored-formats.md), [an entry's kind](entry-kinds.md), [the upgrade to format 3](upgrade-to-format-3.md), [repair](repair.md), [racks](racks.md), [regions](regions.md), [retention](retention.md), [one backlog](one-backlog.md), [counting drops](counting-drops.md), [the owners of state](owners-of-state.md), [lag by name](lag-by-name.md), [caps](caps.md) |
| Metadata | [etcd](etcd.md), [etcd's members](etcd-members.md), [etcd's starts](etcd-starts.md), [etcd's release](etcd-release.md), [two histories](histories.md), [the upgrade level](upgrade-level.md), [the agreed time](agreed-time.md), [the roll call](roll-call.md), [joins and polls](joins-and-polls.md), [the rebuild](rebuild.md), [one catalogue](one-catalogue.md), [schemas without etcd](schemas-without-etcd.md), [interrupted requests](interrupted-requests.md), [merges](merges.md), [returning producers and their pages](returning-producers-and-pages.md), [the archive](archive.md), [packs by time](packs-by-time.md), [history in the bucket](history-in-the-bucket.md), [quiet uploads](quiet-uploads.md), [backups](backup.md), [a far rack](far-rack.md), [the scrub](scrub.md) |
| The catalogue | [isolation](catalogue-isolation.md), [two million topics](two-million-topics.md), [quotas](quotas.md), [one gate for control work](control-work.md), [the topic watcher](topic-watcher.md), [overlapping growths](bugs/overlapping-growths.md), [schema stopped the control thread](bugs/schema-stopped-the-control-thread.md), [schema names copied their namespace](bugs/schema-names-copied-their-namespace.md), [schema read fetched every version](bugs/schema-read-fetched-every-version.md), [namespace could fill etcd](bugs/namespace-could-fill-etcd.md), [listing spelled out every partition](bugs/listing-spelled-out-every-partition.md), [slow questions delayed failover](bugs/slow-questions-delayed-failover.md), [pattern missed a new topic](bugs/pattern-missed-a-new-topic.md) |
| Clients | [a week of names](a-week-of-names.md), [feeds](feeds.md), [transactions](transactions.md), [compaction](compaction.md), [MQTT](mqtt.md), [Kafka's protocol](kafka.md), [offsets for Kafka's clients](kafka-offsets.md), [their producers' numbers](kafka-sequences.md), [packet IDs](packet-ids.md), [a fleet comes online](a-fleet-comes-online.md), [a device's lane](a-devices-lane.md), [a session's places](a-sessions-places.md), [a large home](a-large-home.md), [MQTT over WebSocket](mqtt-over-websocket.md), [publishing over HTTP](http-publishing.md), [workarounds behind hooks](workarounds.md), [a hung Key_Shared consumer](stalled-keys.md), [Pulsar's protocol](pulsar-protocol.md), [codec](client-codec.md), [the schema check](schema-check.md), [deduplication](deduplication.md), [what producers' names may cost](producer-names.md), [stored time](stored-time.md), [the broker's time in each entry](append-time.md), [spaced IDs](spaced-ids.md), [delayed delivery](delayed-delivery.md), [a reader after a seek](reader-after-a-seek.md), [a first subscribe](first-subscribe.md), [their own test suites](clients-own-suites.md) |
| Under stress | [a takeover's cost](takeover-cost.md), [turns at a clean stop](turns-at-a-clean-stop.md), [balancer](balancer.md), [overload](overload.md), [the drills on a quiet machine](quiet-drills.md), [a window on each link](link-windows.md), [one rule for memory](one-rule.md), [the first budgets](budgets.md), [slow links](slow-links.md), [a hostile tenant](hostile-tenant.md), [the background window](background-window.md), [reading ahead](reading-ahead.md), [deliveries first](deliveries-first.md), [the pace before it](backlog-pace.md) |
| Speed and size | [baseline](baseline.md), [where the time goes](where-the-time-goes.md), [bottlenecks](bottlenecks.md), [event loop](event-loop.md), [a port for each lane](lane-ports.md), [the door](door.md), [the gateway](gateway.md), [pacing](pacing.md), [frames](frames.md), [the stream](stream.md), [the flat path](flat-path.md), [a first attempt at more, withdrawn](speed-first-attempt.md), [sync timing](sync-timing.md), [copysets](copysets.md), [the tail cache](tail-cache.md), [growth](growth.md), [separate machines](scale.md), [the present code at full size](full-size.md), [a core for each lane](own-cores.md), [the courier](courier.md), [two stalls](warm-memory.md), [a lane's last microseconds](lanes-last-microseconds.md), [prefetches that arrive](prefetches-that-arrive.md), [a build that follows a profile](profile-guided-build.md), [returning clients](returning-clients.md), [many topics](many-topics.md) |
| Operators | [settings](settings.md), [switches that are off](off-by-default.md), [contexts](contexts.md), [migration](migration.md), [standalone](standalone.md), [admin API](admin-api.md), [what to refuse](refusals.md), [web pages](web-pages.md), [forgetting a node](forgetting.md), [console](console.md), [exporting](exporting.md), [stuck consumers](stuck-consumers.md), [the PROXY protocol](proxy-protocol.md), [retired keys and truncation](operators-last-calls.md), [the roster and the chart's job](roster.md), [security](security.md), [certificates](certificates.md), [logins](logins.md), [policies accepted and ignored](bugs/policies-accepted-and-ignored.md), [a web page deleted a topic](bugs/web-page-deleted-a-topic.md), [forget risked nothing](bugs/forget-risked-nothing.md), [forget overlooked a lost history](bugs/forget-overlooked-a-lost-history.md), [false alarm of lost messages](bugs/false-alarm-of-lost-messages.md), [verify passed with every node down](bugs/verify-passed-with-every-node-down.md), [commands changed what they were not told to](bugs/commands-changed-what-they-were-not-told-to.md), [admin requests had no bound](bugs/admin-requests-had-no-bound.md) |
| How we know | [the steps of a send](the-steps-of-a-send.md), [three tiers](three-tiers.md), [layers](layers.md), [three layers of a broker](three-layers.md), [a borrowed lane, and `control`](control.md), [the topics crate](topics-crate.md), [simulator](simulator.md), [its groups and outages](widened-simulator.md), [finite capacity](finite-capacity.md), [model check](model-check.md), [fuzzing](fuzzing.md), [real processes](real-process-tests.md), [load generator](load-generator.md), [power cuts](power-cuts.md), [checks that can fail](mutants.md), [bugs of haste](bugs-of-haste.md), [an attack with real clients](attack-with-real-clients.md), [the promise check's first runs](promise-check.md), [its loose spots](promise-check-loose-spots.md) |

## Records

[The limits that were set for 0.2.0](limits-of-0.2.0.md) has the final figure of each, with the misses first. [What is left on the way to 0.2.0](open-work.md) lists the open work, with the next step of each, and [the second hunt's leads](leads-of-the-second-hunt.md) what nobody has followed.

[The figures of 0.2.0](figures-of-0.2.0.md), [earlier measurements](measurements.md), [the cost of the fixes](cost-of-the-fixes.md), [the simulator's long runs](soaks.md), [the promise check's runs](promise-check-runs.md) and the changes [up to `dafac1f`](changes-up-to-dafac1f.md), [up to release 0.1.0](changes-up-to-0.1.0.md) and [up to release 0.2.0](changes-up-to-0.2.0.md).

## Bugs

`bugs/` has one file for each bug that lost data, gave a wrong answer or wedged a node: what found it, and the fix. [Its own index](bugs/README.md) lists them all. The most
instructive are [an overtaken send](bugs/overtaken-send-called-duplicate.md), where we trusted a client to count in order, and
[a seat moved onto the other copy](bugs/seat-moved-onto-the-other-copy.md), which one seed in 200,000 found.

| About | Files |
|---|---|
| Deduplication | [a deletion forgets its producers](bugs/a-deletion-forgets-its-producers.md), [a count of rests could overflow](bugs/a-count-of-rests-could-overflow.md), [attach overtook its own sends](bugs/attach-overtook-its-own-sends.md), [overdraft locked out producers](bugs/overdraft-locked-out-producers.md), [takeover evicted its own fingerprints](bugs/takeover-evicted-its-own-fingerprints.md), [name forgotten before its sends](bugs/name-forgotten-before-its-sends.md), [number outlived a lost entry](bugs/number-outlived-a-lost-entry.md), [numbers dropped new messages](bugs/numbers-dropped-new-messages.md), [generated names collided](bugs/generated-names-collided.md), [stolen name](bugs/stolen-name.md), [Go client not recognised](bugs/go-client-not-recognised.md), [highest sequence ID spoiled a name](bugs/highest-sequence-id-spoiled-a-name.md), [rule by number outlived its policy](bugs/rule-by-number-outlived-its-policy.md), [doubtful resends doubled or held](bugs/doubtful-resends-doubled-or-held.md), [overtaken send called duplicate](bugs/overtaken-send-called-duplicate.md), [chunks doubled and dropped](bugs/chunks-doubled-and-dropped.md), [replaced producer called duplicate](bugs/replaced-producer-called-duplicate.md), [pulsar-rs hung up and doubled](bugs/pulsar-rs-hung-up-and-doubled.md), [throttle answered for the client](bugs/throttle-answered-for-the-client.md), [a name expired before its receipts](bugs/a-name-expired-before-its-receipts.md), [an early return doubled a resend](bugs/an-early-return-doubled-a-resend.md), [a deletion forgot a withheld receipt](bugs/a-deletion-forgot-a-withheld-receipt.md), [a paused producer answered too early](bugs/a-paused-producer-answered-too-early.md) |
| Message IDs | [equal ids in two topics](bugs/equal-ids-in-two-topics.md), [a salvage gave a topic another's messages](bugs/a-salvage-gave-a-topic-anothers-messages.md), [deleted topic repeated its ids](bugs/deleted-topic-repeated-its-ids.md), [untagged id rewound](bugs/untagged-id-rewound.md), [ids fell after a loss](bugs/ids-fell-after-a-loss.md) |
| Compaction | [a peek before the log ended the broker](bugs/a-peek-before-the-log.md), [a view changed its table](bugs/a-view-changed-its-table.md), [faults of table views](bugs/faults-of-table-views.md) |
| Limits and retention | [a limit dropped on estimates](bugs/a-limit-dropped-on-estimates.md), [a sum blurred an expiry](bugs/a-sum-blurred-an-expiry.md), [a search taught no sizes](bugs/a-search-taught-no-sizes.md), [an idle window kept the read budget](bugs/an-idle-window-kept-the-read-budget.md), [a resend prolongs its neighbours](bugs/a-resend-prolongs-its-neighbours.md), [a limit overtakes a reader](bugs/a-limit-overtakes-a-reader.md), [expired batches were miscounted](bugs/expired-batches-were-miscounted.md), [a feed gave up chunks first](bugs/a-feed-gave-up-chunks-first.md), [a backlog kept the read budget](bugs/a-backlog-kept-the-read-budget.md), [the last ID named a void entry](bugs/the-last-id-named-a-void-entry.md), [Go keeps only the last chunk](bugs/go-keeps-only-the-last-chunk.md), [delayed messages waited for their own gaps](bugs/delayed-messages-waited-for-their-own-gaps.md), [expired by the producer's clock](bugs/expired-by-the-producers-clock.md), [younger after a takeover](bugs/younger-after-a-takeover.md), [receipts waited for a snapshot](bugs/receipts-waited-for-a-snapshot.md), [deposed owner delivered expired messages](bugs/deposed-owner-delivered-expired-messages.md), [slow successor expired a backlog](bugs/slow-successor-expired-a-backlog.md), [backlog limit deleted acked messages](bugs/backlog-limit-deleted-acked-messages.md), [slow roll counted many times](bugs/slow-roll-counted-many-times.md), [retention of size zero](bugs/retention-of-size-zero.md), [limits hid retained messages](bugs/limits-hid-retained-messages.md), [new topic inherited a time to live](bugs/new-topic-inherited-a-time-to-live.md) |
| Consumers and producers | [a late send wedged Java's producer](bugs/a-late-send-wedged-javas-producer.md), [Go's plain ack covers an aborted one](bugs/gos-plain-ack-covers-an-aborted-one.md), [a dead broker in the URL](bugs/a-dead-broker-in-the-url.md), [a bookmark outlived its subscription](bugs/a-bookmark-outlived-its-subscription.md), [delays stopped a subscription](bugs/delays-stopped-a-subscription.md), [overdue delays drained slowly](bugs/overdue-delays-drained-slowly.md), [key ranges ignored](bugs/key-ranges-ignored.md), [forged batch starved consumers](bugs/forged-batch-starved-consumers.md), [seek misled by a slow clock](bugs/seek-misled-by-a-slow-clock.md), [non persistent waited for acks](bugs/non-persistent-waited-for-acks.md), [cleared delays blocked a subscription](bugs/cleared-delays-blocked-a-subscription.md), [standby refused for its name](bugs/standby-refused-for-its-name.md) |
| Takeovers | [a stuck shard hid its owner](bugs/a-stuck-shard-hid-its-owner.md), [marooned owner kept its clients](bugs/marooned-owner-kept-its-clients.md), [new seats unwatched](bugs/new-seats-unwatched.md), [idle cluster moved a shard](bugs/idle-cluster-moved-a-shard.md), [noise moved a shard](bugs/noise-moved-a-shard.md), [faded burst moved a shard](bugs/faded-burst-moved-a-shard.md), [endless flush](bugs/endless-flush.md), [topic starts in the future](bugs/topic-starts-in-the-future.md), [questions crowded out claims](bugs/questions-crowded-out-claims.md) |
| Repair | [a copy swept the original's archive](bugs/a-copy-swept-the-originals-archive.md), [a late read made a volume a draft](bugs/a-late-read-made-a-volume-a-draft.md), [seat moved onto the other copy](bugs/seat-moved-onto-the-other-copy.md), [emptied node counted twice](bugs/emptied-node-counted-twice.md), [close counted an emptied node](bugs/close-counted-an-emptied-node.md), [extra holder caught up](bugs/extra-holder-caught-up.md), [neither readable nor lost](bugs/neither-readable-nor-lost.md), [deleted before the watch](bugs/deleted-before-the-watch.md), [read overtaken by a rewrite](bugs/read-overtaken-by-a-rewrite.md) |
| Damaged disks | [a write can fail unreported](bugs/a-write-can-fail-unreported.md), [holes were reported as damage](bugs/holes-were-reported-as-damage.md), [torn flush taken for damage](bugs/torn-flush-taken-for-damage.md), [old journal gap counted again](bugs/old-journal-gap-counted-again.md), [unreadable journal came back](bugs/unreadable-journal-came-back.md), [truncated entries came back](bugs/truncated-entries-came-back.md), [bad sectors fetch for ever](bugs/bad-sectors-fetch-for-ever.md), [unreadable identity](bugs/unreadable-identity.md) |
| Upgrades | [ordinary commit taken for a snapshot](bugs/ordinary-commit-taken-for-a-snapshot.md), [older format called a loss](bugs/older-format-called-a-loss.md), [unreadable files taken for damage](bugs/unreadable-files-taken-for-damage.md), [up started the old binary](bugs/up-started-the-old-binary.md) |
| Syncs and checks | [open seeds](bugs/open-seeds.md), [no test saw a missing sync](bugs/no-test-saw-a-missing-sync.md), [directory name never synced](bugs/directory-name-never-synced.md), [sync believed after a failed one](bugs/sync-believed-after-a-failed-one.md), [restart trusted the page cache](bugs/restart-trusted-the-page-cache.md), [tests that judged nothing](bugs/tests-that-judged-nothing.md) |
| One tenant against another | [partial acks killed every owner](bugs/partial-acks-killed-every-owner.md), [held requests kept their properties](bugs/held-requests-kept-their-properties.md), [subscriptions stalled a lane](bugs/subscriptions-stalled-a-lane.md), [buffers had no sum](bugs/buffers-had-no-sum.md), [silent sockets blocked a port](bugs/silent-sockets-blocked-a-port.md), [large entry overran the read budget](bugs/large-entry-overran-the-read-budget.md), [dispatch had no end](bugs/dispatch-had-no-end.md), [consumers left one by one](bugs/consumers-left-one-by-one.md), [memory that no budget saw](bugs/memory-that-no-budget-saw.md), [topics could crowd one shard](bugs/topics-could-crowd-one-shard.md), [one backlog starved the others](bugs/one-backlog-starved-the-others.md), [answers outgrew their questions](bugs/answers-outgrew-their-questions.md), [a byte bought a roll](bugs/a-byte-bought-a-roll.md), [defaults too small for one lane](bugs/defaults-too-small-for-one-lane.md) |
| Out of room | [compactions filled the disks together](bugs/compactions-filled-the-disks-together.md), [a hung disk beside a full one](bugs/a-hung-disk-beside-a-full-one.md), [a table was sized by the mean](bugs/a-table-was-sized-by-the-mean.md), [burst overran the reserve](bugs/burst-overran-the-reserve.md), [full cluster locks out consumers](bugs/full-cluster-locks-out-consumers.md), [catch up exhausts a node](bugs/catch-up-exhausts-a-node.md) |
| Restores and rebuilds of etcd | [a rebuild forgot a rack](bugs/a-rebuild-forgot-a-rack.md), [an early broker denied granted rights](bugs/an-early-broker-denied-granted-rights.md), [a salvage shows aborted messages](bugs/a-salvage-shows-aborted-messages.md), [a substitute hid a second bad disk](bugs/a-substitute-hid-a-second-bad-disk.md), [one bad node counted twice](bugs/one-bad-node-counted-twice.md), [a rebuild dropped the disks copies](bugs/a-rebuild-dropped-the-disks-copies.md), [a rebuild lacked unopened shards](bugs/a-rebuild-lacked-unopened-shards.md), [a rebuild believed an old disk](bugs/a-rebuild-believed-an-old-disk.md), [running nodes missed a restore](bugs/running-nodes-missed-a-restore.md), [a backup finished a deletion](bugs/a-backup-finished-a-deletion.md), [a plain topic was made anew](bugs/a-plain-topic-was-made-anew.md), [a deleted schema came back](bugs/a-deleted-schema-came-back.md), [a late node undid deletions](bugs/a-late-node-undid-deletions.md), [an old copy went first](bugs/an-old-copy-went-first.md), [going back gave a right back](bugs/going-back-gave-a-right-back.md), [a 404 rested on an unsaved deletion](bugs/a-404-rested-on-an-unsaved-deletion.md), [an interrupted rebuild was refused](bugs/an-interrupted-rebuild-was-refused.md), [a torn catalogue stopped a rebuild](bugs/a-torn-catalogue-stopped-a-rebuild.md), [a rebuild forgot the site and the bucket](bugs/a-rebuild-forgot-the-site-and-the-bucket.md) |
| etcd | [a rebuild dropped restored shards](bugs/a-rebuild-dropped-restored-shards.md), [resumed etcd had no roll call](bugs/resumed-etcd-had-no-roll-call.md), [etcd alone lost its last write](bugs/etcd-alone-lost-its-last-write.md), [recover alone left in a unit file](bugs/recover-alone-left-in-a-unit-file.md), [restored metadata reused ids](bugs/restored-metadata-reused-ids.md), [a majority missed a restore](bugs/a-majority-missed-a-restore.md), [a late member vouched for a restore](bugs/a-late-member-vouched-for-a-restore.md), [copy of etcd wrote to production](bugs/copy-of-etcd-wrote-to-production.md), [copy of a member took the quorum](bugs/copy-of-a-member-took-the-quorum.md), [forgotten repair dropped the copy](bugs/forgotten-repair-dropped-the-copy.md) |

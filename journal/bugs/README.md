# Every bug

Each file tells of one bug that lost data, gave a wrong answer or wedged a node: what found it, and how it was mended.
[The journal's index](../README.md#bugs) sorts the most instructive by subject. `scripts/index-bugs` writes this list.

- ["Keep for an hour, size 0" kept nothing](retention-of-size-zero.md)
- [90,000 subscriptions stalled a lane until it lost its shards](subscriptions-stalled-a-lane.md)
- [A 404 rested on a deletion that no node had saved](a-404-rested-on-an-unsaved-deletion.md)
- [A backlog in one request of Kafka's was never taken](a-backlog-in-one-request-was-never-taken.md)
- [A backlog kept the read budget to its end](a-backlog-kept-the-read-budget.md)
- [A backlog limit deleted messages that the retention had promised to keep](backlog-limit-deleted-acked-messages.md)
- [A backlog limit dropped messages before it was reached](a-limit-dropped-on-estimates.md)
- [A backlog limit dropped messages on guessed sizes](a-limit-dropped-on-guessed-sizes.md)
- [A backlog limit that held producers came back as one that evicts](a-hold-turned-into-a-skip.md)
- [A backlog never got through a slow link](a-backlog-never-uploaded.md)
- [A batch of Kafka's that had overtaken another was called out of order](a-batch-that-overtook-was-called-out-of-order.md)
- [A batch that another consumer had begun was never acked](a-begun-batch-was-never-acked.md)
- [A batch without records sent kafka-go back to offset 1](an-empty-batch-rewound-kafka-go.md)
- [A batched message came again just after its ack had committed](a-message-followed-its-committed-ack.md)
- [A blank cluster took messages in the place of a lost one](blank-cluster-before-a-rebuild.md)
- [A broker kept a backlog that it could not read](backlog-behind-a-partition.md)
- [A broker on a copy of etcd wrote into the real cluster's ledgers](copy-of-etcd-wrote-to-production.md)
- [A broker that clients could not reach attracted shards](unreachable-broker-attracted-shards.md)
- [A broker that died just after opening a generation was noticed late](new-seats-unwatched.md)
- [A broker that had just started refused its first client](first-client-was-refused.md)
- [A broker that had not heard of a shard's first claim said that its topics were empty](a-shard-seemed-unused.md)
- [A broker that has lost etcd tells an old schema as the latest](a-cut-off-broker-tells-an-old-latest-schema.md)
- [A broker that no client reached kept its shards, if it was looked up seldom](seldom-lookups-never-added-up.md)
- [A broker that restarted while the provider was away let nobody in](a-restart-forgot-the-providers-keys.md)
- [A broker that started during a roll call denied granted rights](an-early-broker-denied-granted-rights.md)
- [A broker that waited for a roll call missed a promotion](a-waiting-broker-missed-a-promotion.md)
- [A broker that was cut off from etcd dropped messages by a lifted limit](limit-not-heard.md)
- [A broker that was cut off from etcd kept a revoked permission](a-cut-off-broker-kept-a-revoked-permission.md)
- [A broker that was cut off from storage kept its topics](cut-off-broker-kept-its-topics.md)
- [A broker that was cut off held the clients of its door](a-cut-off-door-held-its-clients.md)
- [A broker whose lane had hung kept its clients](hung-lane-kept-its-clients.md)
- [A broker with a slow clock expired a backlog that others had dated correctly](slow-successor-expired-a-backlog.md)
- [A broker with slow consumers kept the buffers that it had freed](freed-buffers-stayed-resident.md)
- [A broker without etcd told an old number of partitions, and a subscription missed messages](a-cut-off-broker-told-old-partitions.md)
- [A broker without the bucket could trim what a restore point needed](a-broker-without-the-bucket-trimmed.md)
- [A broker's dead machine held its clients for a minute or more](silent-broker-held-its-clients.md)
- [A broker's fast clock expired a device's orders](a-fast-clock-expired-a-devices-orders.md)
- [A broker's restart stranded a compaction's blocks](a-restart-strands-a-compaction.md)
- [A bucket's outage stalls a producer that only reconnects](a-buckets-outage-stalls-a-returning-producer.md)
- [A bucket's outage stops backlogs that are on the disks](a-buckets-outage-stops-backlogs-on-the-disks.md)
- [A burst overran the reserve, and retention could not free the disks](burst-overran-the-reserve.md)
- [A burst that had long ended moved a shard](faded-burst-moved-a-shard.md)
- [A busy lane took half a minute to load the shards that it had inherited](a-busy-lane-starved-its-loading.md)
- [A caller that only looked topics up piled all shards on one broker](lookups-alone-emptied-brokers.md)
- [A caller without a token escaped its bounds by asking for versions](a-stranger-escaped-its-bounds-by-asking-for-versions.md)
- [A case of feeds failed by chance](a-case-met-pythons-crash.md)
- [A catch-up slows publishes in some runs](a-catch-up-slows-publishes.md)
- [A chunk that Pulsar stored twice stops a migration's finish](a-resent-chunk-stops-a-migration.md)
- [A chunked message was acknowledged with a chunk missing](chunked-message-acknowledged-with-a-chunk-missing.md)
- [A client that had counted the partitions before a growth missed the new ones' first messages](a-slow-client-missed-new-partitions.md)
- [A client with a schema cannot attach without etcd](a-schema-waits-for-etcd.md)
- [A client's slow question delayed failover](slow-questions-delayed-failover.md)
- [A clock that was fast twice was borne out by its own correction](a-clock-that-flapped-was-borne-out.md)
- [A closed Java consumer stayed active on a new partition](a-closed-consumer-stayed-active.md)
- [A cluster that kept everything stopped with age](cluster-stops-with-age.md)
- [A cluster with over 10,000 shards can never have a feed](a-large-cluster-can-have-no-feed.md)
- [A cold storage class stopped all uploads](a-cold-identity-stopped-uploads.md)
- [A compaction of uneven messages ate the reserve](a-table-was-sized-by-the-mean.md)
- [A compaction that rivals had crowded out waited for twice its room](a-crowded-out-compaction-asked-for-too-much.md)
- [A connected device missed orders after its subscription's deletion, or was sent away at each return](a-deletion-between-two-runs.md)
- [A connected device thwarts the deletion of its namespace](a-device-thwarted-its-namespaces-deletion.md)
- [A connection that its device had given up took the session back](an-old-connection-took-a-session-back.md)
- [A consumer stayed without messages after a subscribe of its own had timed out](a-new-topics-subscribe-timed-out.md)
- [A consumer with a schema read a wrong value while etcd was away](a-typed-consumer-needed-etcd.md)
- [A consumer without `readCompacted` acked a table's rows](a-plain-consumer-acked-a-table.md)
- [A copy of a cluster deleted the original's archive](a-copy-swept-the-originals-archive.md)
- [A copy of an etcd member took the real members' quorum away](copy-of-a-member-took-the-quorum.md)
- [A copy swept the archive while the original was stopped](a-copy-swept-while-the-original-was-stopped.md)
- [A count of housekeepings could overflow, and end the broker](a-count-of-rests-could-overflow.md)
- [A crowded lane stored resends twice, and forgot Pulsar's last sequence ID](takeover-evicted-its-own-fingerprints.md)
- [A damaged chunk stayed on disk after all in it had died](a-dead-chunk-stayed-stuck.md)
- [A damaged etcd member whose revision had stopped was never replaced](a-stopped-member-was-never-outvoted.md)
- [A damaged marker of a hand-over failed every restore](a-damaged-marker-failed-every-restore.md)
- [A damaged pack went unnoticed while the disks had its generation](a-damaged-pack-went-unnoticed.md)
- [A damaged record was believed wherever no second member contradicted it](a-damaged-record-was-believed.md)
- [A dead broker in the service URL stopped a feed's consumer from subscribing](a-dead-broker-in-the-url.md)
- [A dead node could not be forgotten, because its replacement answered for it](forget-believed-the-replacement.md)
- [A dead node's repair reached the etcd that was restored after it](a-dead-nodes-repair-outlived-a-restore.md)
- [A deleted feed's sources kept a deleted schema](a-deleted-feeds-sources-kept-a-schema.md)
- [A deleted subscription kept a part of the budget for reads](a-deleted-view-kept-its-read-budget.md)
- [A deleted tenant's time to live dropped its successor's messages](a-deleted-tenants-limit-came-back.md)
- [A deleted topic's partitions came back as plain topics](partitions-came-back-as-plain-topics.md)
- [A deletion could hide a restore of etcd](a-deletion-hid-a-restore.md)
- [A deletion forgot Go's transactions](a-deletion-forgot-gos-transactions.md)
- [A deletion gave a schema's number another meaning](a-deletion-gave-a-schemas-number-away.md)
- [A deletion was several steps, and anything could come between them](a-deletion-was-several-steps.md)
- [A deposed owner delivered expired messages](deposed-owner-delivered-expired-messages.md)
- [A deposed owner's scrub vouched for the archive](a-deposed-owner-vouched-for-the-archive.md)
- [A device got no message that was chunked, encrypted or large](a-device-got-no-chunked-message.md)
- [A device lost its filters with its topic, and was not told](a-session-outlives-its-topic.md)
- [A device missed the first orders of a topic that was made again](a-device-missed-a-remade-topics-first-orders.md)
- [A device never got past a large batch](a-device-never-got-past-a-batch.md)
- [A device outlived its session at a broker that was cut off](a-device-outlived-its-session.md)
- [A device stayed deaf if its right came back after its topic's deletion](a-grant-left-a-device-deaf.md)
- [A device stayed deaf if its topic was deleted before the upgrade](filters-that-an-earlier-build-lost.md)
- [A device that had lost its right wrote through its will](a-revoked-device-wrote-through-its-will.md)
- [A device that returned during its topic's deletion never got the next topic's first orders](a-stray-attach-hid-a-new-topics-orders.md)
- [A device took a new message for a repeat after its topic's deletion](a-deletion-reused-a-packet-id.md)
- [A device was let in before its filters were back](a-device-was-let-in-before-its-filters.md)
- [A device was sent the release of a message that it had never been sent](an-unsent-message-was-released.md)
- [A device's deliveries began without the right, too early, or never](deliveries-began-at-the-wrong-times.md)
- [A device's goodbye was not read](a-devices-goodbye-was-not-read.md)
- [A directory bucket lost a shard's folder, and kept deleted messages](a-directory-bucket-lost-a-folder.md)
- [A dispatch rate lost a chunked message](a-rate-lost-a-chunked-message.md)
- [A displaced process took a seat after its successor had caught up](a-displaced-process-took-a-seat.md)
- [A door hung up on a URL](a-door-hung-up-on-a-url.md)
- [A drain waited for a revision that never came](a-drain-waited-for-a-revision-that-never-came.md)
- [A drained node took messages again](a-drained-node-took-messages-again.md)
- [A drop among chunks was not counted](a-drop-among-chunks-was-not-counted.md)
- [A dry run of a rebuild converted the disks](a-dry-rebuild-converted-the-disks.md)
- [A fast clock deleted the restore points](a-fast-clock-deleted-the-restore-points.md)
- [A fast clock forgot a commit](a-fast-clock-forgot-a-commit.md)
- [A fast machine trusted itself](a-fast-machine-trusted-itself.md)
- [A feed changed its sources' latest schemas](a-feed-changed-its-sources-schemas.md)
- [A feed lost a chunked message that its source had acknowledged](a-feed-gave-up-chunks-first.md)
- [A feed or a chunked message bars Kafka's deletion of records](a-feed-or-chunks-bar-a-deletion-of-records.md)
- [A feed stalls after the accepted loss of a head](a-feed-stalls-after-an-accepted-loss.md)
- [A feed that could not be made locked producers out](a-failed-feed-locked-producers-out.md)
- [A feed's latest lay before an acknowledged message](a-feeds-latest-lay-before-a-receipt.md)
- [A feed's seek by time skipped a fast producer's messages](a-feeds-seek-skipped-a-fast-producer.md)
- [A fenced Go producer forgot its open batch](go-forgot-its-open-batch.md)
- [A fetch told a partition's end as -1](a-fetch-told-the-end-as-minus-one.md)
- [A few bytes of Kafka's batches bought seconds of a lane's time](a-few-bytes-of-kafkas-batches-bought-seconds.md)
- [A few downloads held up devices that did not want them](a-download-held-up-the-fleet.md)
- [A forgotten Kafka producer could not go on](a-forgotten-kafka-producer-cannot-go-on.md)
- [A forgotten node that still ran kept a takeover from ending](a-forgotten-seat-took-a-copy.md)
- [A forgotten storage node hides a broker's slow link](a-forgotten-node-hides-a-slow-broker.md)
- [A full cluster locked its consumers out](full-cluster-locks-out-consumers.md)
- [A gateway kept callers that the broker had closed](a-relay-kept-callers-that-the-broker-had-closed.md)
- [A gateway stops serving brokers that carry on without etcd](a-gateway-needs-etcd.md)
- [A gateway that is cut off holds its clients](a-cut-off-gateway-holds-its-clients.md)
- [A gateway's relay could drop a goodbye](a-relay-could-drop-a-goodbye.md)
- [A gateway's restart gives lanes other ports](a-gateways-restart-moves-its-ports.md)
- [A gateway's rules passed the firewall, and outlived their gateway](a-gateways-rules-passed-the-firewall.md)
- [A Go application that had restarted was given its last run's place](a-go-restart-was-taken-for-a-return.md)
- [A Go producer's return timed out, and a later send was stored ahead of a refused one](a-timed-out-return-let-a-straggler-pass.md)
- [A grant on a topic reached too far, and lasted too long](a-grant-reached-too-far.md)
- [A growth missed a new subscription, and a deletion missed a growth](a-growth-missed-what-came-meanwhile.md)
- [A growth spoiled a compacted topic, in two ways](a-growth-spoiled-a-compacted-topic.md)
- [A growth took back a new subscription's bookmark](a-growth-took-back-a-bookmark.md)
- [A hand-over and a restore vouched for objects that were gone](a-hand-over-vouched-for-a-hole.md)
- [A hand-over reported success before the bucket had its marker](a-hand-over-ended-before-its-marker.md)
- [A healthy etcd member set its data aside](a-failed-start-was-taken-for-a-bad-disk.md)
- [A held message lost its place or its time](a-held-message-lost-its-place.md)
- [A hold outlived its Kafka group](a-hold-outlived-its-kafka-group.md)
- [A hung consumer's nack stopped all keys](a-hung-consumers-nack-stopped-all-keys.md)
- [A hung disk beside a full one stopped every reader](a-hung-disk-beside-a-full-one.md)
- [A Java consumer went deaf after a failover](java-hid-its-epoch.md)
- [A Java pattern was misread in silence](a-java-pattern-was-misread.md)
- [A Kafka commit took a deleted topic's ordinal](a-commit-took-a-deleted-topics-ordinal.md)
- [A Kafka group did not hold all its partitions](a-kafka-group-did-not-hold-all-its-partitions.md)
- [A Kafka group got expired records](a-kafka-group-got-expired-records.md)
- [A Kafka group skipped the records that it held](a-kafka-group-skipped-the-records-that-it-held.md)
- [A Kafka group's holds did not follow its records](a-kafka-groups-holds-did-not-follow-its-records.md)
- [A Kafka group's members grew without a limit](a-kafka-groups-members-grew-without-a-limit.md)
- [A Kafka group's successor knew members that had gone](a-kafka-groups-successor-knew-members-that-had-gone.md)
- [A Kafka producer's resend fell out of the window](a-kafka-resend-fell-out-of-the-window.md)
- [A keeper that had lost the bucket stopped all restore points](a-keeper-without-the-bucket-stopped-all-points.md)
- [A key that both protocols write is with two consumers](a-key-is-with-two-consumers.md)
- [A lane flushed one shard for ever](endless-flush.md)
- [A large entry among small ones overran the read budget](large-entry-overran-the-read-budget.md)
- [A large snapshot stopped its shard for good](large-snapshot-stopped-its-shard.md)
- [A large unconfirmed tail was never recovered](large-tail-was-never-recovered.md)
- [A last chunk without its others is searched for back to the topic's start](an-orphan-chunk-reads-the-topic.md)
- [A late ack took another topic's message](a-late-ack-took-another-topics-message.md)
- [A late deletion or skip acted on what came after it](a-late-request-acted-on-what-came-after-it.md)
- [A late doubling of Go's queue was taken for a message](a-late-doubling-was-taken-for-a-message.md)
- [A late member vouched for a restore](a-late-member-vouched-for-a-restore.md)
- [A late receipt completed another send with the same sequence ID](late-receipt-completed-another-send.md)
- [A late resend got a receipt for a message that had expired unseen](a-late-resend-got-a-receipt-for-an-expired-message.md)
- [A late send wedged Java's producer for good](a-late-send-wedged-javas-producer.md)
- [A late will took one of its device's places](a-late-will-took-a-place.md)
- [A later era gave a Kafka group a deleted topic's offset](a-later-era-revived-a-groups-offset.md)
- [A limit of zero unacked entries starved every consumer](limit-of-zero-starved-consumers.md)
- [A limit that was held up on its way came into force after it had been lifted](a-held-up-limit-came-back.md)
- [A limit that was set on a backlog miscounted what it dropped](a-new-limit-miscounted-its-drops.md)
- [A limit was lifted at a site that had been handed over](a-limit-was-lifted-after-a-hand-over.md)
- [A listing took 2 GB before it was found too long](listing-spelled-out-every-partition.md)
- [A live Kafka group was shown without consumers](a-live-kafka-group-was-shown-without-consumers.md)
- [A live message came marked as retained under MQTT 3.1.1](a-live-message-was-marked-retained.md)
- [A log that could not be written ended or stalled every node](unwritable-log-ended-every-node.md)
- [A long history's contents outgrew a frame](contents-outgrow-a-frame.md)
- [A long history's contents used up the reserve](contents-used-up-the-reserve.md)
- [A long property ended every broker that described it](a-long-property-ended-every-broker.md)
- [A lost device left no will](a-lost-device-left-no-will.md)
- [A lost pack that the disks still had was never uploaded again](a-lost-pack-was-not-uploaded-again.md)
- [A lost packet ID still hid an order, if one release did not reach the device](lost-ids-were-released-only-once.md)
- [A majority of the storage nodes missed a restore](a-majority-missed-a-restore.md)
- [A member that was stuck kept a share's jobs](a-stuck-member-kept-a-shares-jobs.md)
- [A member that woke from a pause said that it was ready](a-paused-member-said-that-it-was-ready.md)
- [A mended head hid a hole](a-mended-head-hid-a-hole.md)
- [A merged volume was deleted with its messages](a-late-read-made-a-volume-a-draft.md)
- [A message above the announced size stopped its consumers](oversized-message-stopped-consumers.md)
- [A message outlived its time to live after a takeover](younger-after-a-takeover.md)
- [A message that matched two filters carried one subscription identifier](overlapping-filters-lost-an-identifier.md)
- [A migration succeeded although the target differed](a-migration-left-things-behind.md)
- [A migration took another topic's IDs for its source's](a-migration-believed-an-earlier-leg.md)
- [A migration's way back does not copy what the old side has dropped](the-way-back-lacks-older-messages.md)
- [A million delayed messages stopped a subscription](delays-stopped-a-subscription.md)
- [A misspelt policy was accepted](misspelt-policy.md)
- [A move fails the acks that are under way](a-move-fails-an-ack.md)
- [A nack that fell due after a reconnection brought nothing back](a-nack-outlived-its-subscription.md)
- [A name server that answered with an error stopped all publishing](a-failing-name-server-stopped-publishing.md)
- [A name was forgotten before its last sends were confirmed](name-forgotten-before-its-sends.md)
- [A named producer of pulsar-rs had its resends stored twice](named-pulsar-rs-doubles-its-resends.md)
- [A namespace could put half a million topics into one shard](topics-could-crowd-one-shard.md)
- [A namespace's deletion takes the schemas of sends that are under way](a-remade-namespace-misreads-a-resend.md)
- [A new broker sends a gateway's clients to the brokers' own addresses](a-new-broker-names-its-own-address.md)
- [A new partition stored a repeat](a-new-partition-stored-a-repeat.md)
- [A new partition took its namespace's deduplication, from which its topic was exempt](a-new-partition-took-its-namespaces-deduplication.md)
- [A new subscription at the latest began where a deleted namesake had](a-bookmark-outlived-its-subscription.md)
- [A new topic inherited a deleted one's time to live](new-topic-inherited-a-time-to-live.md)
- [A newcomer took the place of a reader that was reconnecting](a-newcomer-took-a-readers-place.md)
- [A newline in a property blocked a device's queue](a-newline-blocked-a-devices-queue.md)
- [A node called itself caught up while it lacked 99% of the entries](caught-up-beside-empty-seats.md)
- [A node called itself caught up, and a late rewrite then gave its lost disk a seat](caught-up-before-a-late-rewrite.md)
- [A node fetched the same entries for ever](bad-sectors-fetch-for-ever.md)
- [A node never caught up, because no holder was left to plan a repair](no-holder-was-left-to-plan.md)
- [A node of a new cluster never said that it had caught up](a-new-node-never-caught-up.md)
- [A node that had died long ago stopped shards for good](a-long-dead-seat-stopped-shards.md)
- [A node that returned after a restore undid deletions](a-late-node-undid-deletions.md)
- [A node that was killed during its first start never started again](killed-at-the-first-start.md)
- [A node whose journal had no room never answered a fence](a-full-journal-answered-no-fence.md)
- [A node with a hung disk stayed ready](hung-disk-stayed-ready.md)
- [A non-persistent topic waited for acks that never come](non-persistent-waited-for-acks.md)
- [A paced Go consumer got nothing more after a nack](a-paced-consumer-stalled-after-a-nack.md)
- [A packet ID of level 1 had no digest](an-id-of-level-1-had-no-digest.md)
- [A page that was given up moved its topic's anchor](a-lost-page-moved-the-anchor.md)
- [A partition had two names in Kafka's protocol](a-partition-had-two-names-in-kafkas-protocol.md)
- [A partition's end went back before a commit that had been shown](the-end-went-back-before-a-shown-commit.md)
- [A partitioned topic was called plain](a-partitioned-topic-was-called-plain.md)
- [A pattern consumer missed a new topic's first minute](pattern-missed-a-new-topic.md)
- [A paused producer stayed paused, because its pong came during a commit](a-paused-producer-answered-too-early.md)
- [A peek before the log's start ended the broker](a-peek-before-the-log.md)
- [A peek stopped at an aborted message](a-peek-stopped-at-an-abort.md)
- [A permit crossed the answer to a subscribe](a-permit-crossed-the-answer.md)
- [A plain consumer's visit undid a view's acks](a-plain-visit-undid-a-views-acks.md)
- [A plain topic that is named like a partition escapes a feed, and stops a pattern](a-dated-name-escapes-feeds.md)
- [A planned move made Java skip messages](java-skipped-messages-at-a-move.md)
- [A power cut could take away the whole of a new data directory](directory-name-never-synced.md)
- [A power cut emptied a new cluster's settings](a-power-cut-emptied-the-settings.md)
- [A power cut emptied every etcd member](a-power-cut-emptied-etcd.md)
- [A power cut left shards stuck for good](torn-flush-taken-for-damage.md)
- [A producer that goes dark inside a chunked message never sends again](a-dark-producer-never-ends-its-chunks.md)
- [A producer that had been replaced came back, and its messages were dropped](replaced-producer-called-duplicate.md)
- [A producer that moved to another cluster lost its messages, or was refused for good](generated-names-collided.md)
- [A producer was forgotten while it asked for a name that was held](a-waiting-producer-was-forgotten.md)
- [A producer was forgotten while it was still asking to return](refused-producer-was-forgotten.md)
- [A producer with many resends never got their receipts](resends-never-got-their-receipts.md)
- [A promotion restored the point from before it had read the archive](a-promotion-took-a-stale-point.md)
- [A proxy hid the age of a call that its device had given up](a-proxy-hid-a-calls-age.md)
- [A question or a seek failed when its topic moved](question-crosses-a-move.md)
- [A quick return cancelled a will that the device had asked for](a-quick-return-cancelled-an-asked-for-will.md)
- [A read that was overtaken by a rewrite denied an entry](read-overtaken-by-a-rewrite.md)
- [A read waited for dead nodes, and nobody was told](read-waited-without-an-alert.md)
- [A reader forgot its gaps at its second return](a-reader-forgot-its-gaps.md)
- [A reader lost its place when it reconnected](reader-loses-its-place.md)
- [A reader of pulsar-rs got its queue a second time](pulsar-rs-got-its-queue-twice.md)
- [A reader of pulsar-rs lost its place when its broker stopped](pulsar-rs-closed-itself-to-reconnect.md)
- [A reader of pulsar-rs skipped messages when its close crossed its eviction](pulsar-rs-close-crossed-its-eviction.md)
- [A reader of pulsar-rs that was made anew was taken for the old one](pulsar-rs-reader-was-made-anew.md)
- [A reader that started in the past skipped the table](a-rollback-skipped-the-table.md)
- [A reader with a queue of one read nothing after its start ID](reader-with-a-queue-of-one.md)
- [A rebuild believed an old copy of a disk](a-rebuild-believed-an-old-disk.md)
- [A rebuild brought a deleted feed back, unlisted](a-rebuild-revived-a-deleted-feed.md)
- [A rebuild forgot a hand-over, and which bucket was the cluster's](a-rebuild-forgot-the-site-and-the-bucket.md)
- [A rebuild forgot a rack](a-rebuild-forgot-a-rack.md)
- [A rebuild gave a Kafka group a deleted topic's offset](a-rebuild-revived-a-groups-offset.md)
- [A rebuild gave up the disks' copies of all that was archived](a-rebuild-dropped-the-disks-copies.md)
- [A rebuild of etcd dropped the shards that had just been restored](a-rebuild-dropped-restored-shards.md)
- [A rebuild renumbered the schemas of a feed that was being declared](a-rebuild-renumbered-a-new-feeds-schemas.md)
- [A rebuild soon after a restore from a bucket had to give something up](a-rebuild-lacked-unopened-shards.md)
- [A rebuild with the command of 0.1.0 undid `cluster finalize`](an-old-rebuild-undid-finalize.md)
- [A rebuilt cluster passed for a copy](a-rebuild-passed-for-a-copy.md)
- [A receipt followed one that was withheld, because a topic with many names was deleted](a-deletion-forgot-a-withheld-receipt.md)
- [A receipt followed one that was withheld, because their producer's name had expired](a-name-expired-before-its-receipts.md)
- [A receipt that waited for its feed's pointer passed for sent](a-receipt-before-its-pointer-passed-for-sent.md)
- [A receipt that waited lost its ID](a-waiting-receipt-lost-its-id.md)
- [A record came to count on a disk that was already gone](close-counted-an-emptied-node.md)
- [A recovered entry outlived its time to live by two tolerances](two-tolerances-added-up.md)
- [A refusal crossed a repeated subscribe](refusal-crossed-a-repeat.md)
- [A refusal over HTTP hid a stored message](a-refusal-over-http-hid-a-stored-message.md)
- [A refusal right behind the `CONNECT` was not sent](an-early-refusal-was-not-sent.md)
- [A refused resend of Kafka's hid the next record](a-refused-resend-hid-the-next-record.md)
- [A refused schema destroyed another topic's deleted versions](a-refused-schema-cost-deleted-versions.md)
- [A refused subscription still created its topic](a-refused-subscription-created-its-topic.md)
- [A refused unsubscribe left its consumer detached](refused-unsubscribe-left-a-consumer-detached.md)
- [A release overtook its ack, so a message came twice at QoS 2](a-release-overtook-its-ack.md)
- [A removed segment stays open, and eats a small reserve](a-removed-segment-eats-the-reserve.md)
- [A repair's scans passed its rate](a-scan-passed-the-repairs-rate.md)
- [A repeat from inside Go's last batch is stored, if its IDs are not consecutive](a-repeat-inside-a-sparse-batch.md)
- [A repeated growth brought back a deleted subscription](a-repeated-growth-revived-a-subscription.md)
- [A repeated promotion hid its numbers from a successor](a-repeated-promotion-hid-its-numbers.md)
- [A replicator's outage of ten minutes lost a chunked message](a-replicators-outage-lost-a-chunked-message.md)
- [A request that had waited for etcd was carried out after its caller had hung up](a-request-outlived-its-caller.md)
- [A resend brings a deleted topic's message back](a-deletion-forgets-its-producers.md)
- [A resend keeps other messages past their time to live](a-resend-prolongs-its-neighbours.md)
- [A resend locked its device out of its own full queue](a-resend-locked-its-device-out.md)
- [A resend was stored twice, because Go's client attached again before it had the receipt](an-early-return-doubled-a-resend.md)
- [A resend's receipt loses its ID after a merge and a takeover](a-resend-loses-its-id.md)
- [A resent chunk was stored twice, and a passed one not at all](chunks-doubled-and-dropped.md)
- [A reset into a batch skipped the rest of it](a-reset-skipped-the-rest-of-a-batch.md)
- [A reset to a low ID, or a seek to 0, dropped the whole backlog](a-low-id-dropped-the-backlog.md)
- [A reset to the latest or to a time gave the first view the whole table](a-reset-replayed-the-table.md)
- [A reset to the latest tore a commit on a busy topic](a-reset-on-a-busy-topic-tore-a-commit.md)
- [A reset to the present replayed the table](a-reset-to-the-present-replayed-the-table.md)
- [A reset's drops behind an open transaction went uncounted](a-resets-drops-went-uncounted.md)
- [A restart reset the backup's age](a-restart-reset-the-backups-age.md)
- [A restarted node could vouch for bytes that were only in the page cache](restart-trusted-the-page-cache.md)
- [A restore kept a worker's ack, and not what it had published first](a-restore-kept-an-ack-without-its-result.md)
- [A restore of etcd brought back a limit that had been lifted](restored-limits.md)
- [A restore of etcd undid drains that had ended](a-restore-undid-a-drain.md)
- [A restore vouched for packs that it had not read](a-restore-vouched-for-unread-packs.md)
- [A restore, or the rebuild after it, gave a revoked right back](going-back-gave-a-right-back.md)
- [A restored cluster adopted a mistyped bucket](a-restore-adopted-the-wrong-bucket.md)
- [A restored deletion took a newer topic](a-backup-finished-a-deletion.md)
- [A restored site is taken for a copy of itself](a-restored-site-is-taken-for-a-copy.md)
- [A retained message overtook the offline queue](a-retained-message-overtook-the-queue.md)
- [A returning reader was told that a message was available, although it had read them all](a-returning-reader-seemed-to-have-a-message.md)
- [A rewind that one partition refused had moved the others](a-refused-rewind-moved-other-partitions.md)
- [A right on `orders` opened the topic `orders-partition-20270109`](a-right-opened-a-namesake.md)
- [A rival that was never pinged counted as alive](an-unasked-rival-counted-as-alive.md)
- [A roll that meets the loss of etcd waits for it](a-roll-waits-for-etcd.md)
- [A rotten pack stopped the backup](a-rotten-pack-stopped-the-backup.md)
- [A salvage gave a topic another's messages](a-salvage-gave-a-topic-anothers-messages.md)
- [A salvage joined the parts of two commits, and its shard stayed closed](salvage-joined-two-commits.md)
- [A salvaged feed delivered its pointers as messages](a-salvaged-feed-delivered-pointers.md)
- [A schema of 256 KB took 898 MiB to parse](schema-names-copied-their-namespace.md)
- [A schema that came with a message was not translated for the feed](a-schema-by-message-was-not-translated.md)
- [A schema that was deleted on Pulsar stops a migration's copy](a-deleted-schema-stops-a-migration.md)
- [A schema that was uploaded before its feed took a spent number](an-early-upload-took-a-spent-number.md)
- [A scrub vouched for a volume that it had passed over](a-scrub-passed-over-a-volume.md)
- [A second damaged entry beside the first was not reported](spreading-damage-was-not-reported.md)
- [A second upload dropped what restore points needed](a-second-upload-dropped-trimmed-ledgers.md)
- [A second `cluster init` turned security off, and moved running nodes](growing-a-cluster-turned-security-off.md)
- [A second `SUBSCRIBE` got no retained message](a-second-subscribe-got-no-retained-message.md)
- [A seek by time in a feed also brings messages that were published earlier](a-feeds-seek-goes-by-the-brokers-time.md)
- [A seek by time skipped messages when producers' clocks disagreed](seek-misled-by-a-slow-clock.md)
- [A seek to a table's last row skipped it](a-seek-skipped-a-tables-last-row.md)
- [A seek to an ID without its tag went to the start](untagged-id-rewound.md)
- [A seek to the time of the first row cost a later view its table](a-seek-to-the-first-row-lost-the-table.md)
- [A seek took another topic's ID at its word](a-seek-took-another-topics-id.md)
- [A send's error followed receipts that were withheld](an-error-followed-withheld-receipts.md)
- [A session's place was given up by guesswork](a-place-was-given-up-by-guesswork.md)
- [A shard that took over two seconds to load was never served again](slow-load-lost-its-shard.md)
- [A shard that was about to recover advised `accept-loss`](false-alarm-of-lost-messages.md)
- [A shard's waiting attaches took quadratic time](a-shards-waiting-attaches-took-quadratic-time.md)
- [A share missed a new topic's first messages, if a new member came before an old one](a-newcomer-began-a-share-too-late.md)
- [A Shared consumer of Go's missed messages after a seek to an ID](shared-go-seeker-missed-messages.md)
- [A Shared subscription that had caught up waited for the bucket](a-shared-subscription-waits-for-the-bucket.md)
- [A simulated worker kept a stale copy, and never finished](a-simulated-worker-kept-a-stale-copy.md)
- [A single certificate could not be revoked](a-certificate-could-not-be-revoked.md)
- [A site that was handed over still took a change of limits](a-limit-was-lifted-at-the-old-site.md)
- [A site that was put back forgot its hand-over](a-site-that-was-put-back-forgot-its-hand-over.md)
- [A skip forgot a packet ID whose digest was still sought](a-skip-forgot-an-id-that-was-still-sought.md)
- [A skip in a table counted offsets, not rows](a-skip-counted-offsets-for-rows.md)
- [A skip of a table's rows went on in the log](a-skip-of-rows-went-on-in-the-log.md)
- [A slow clock dated restore points early](a-slow-clock-dated-restore-points-early.md)
- [A slow roll used up a shard's small rolls](slow-roll-counted-many-times.md)
- [A slow service keeps a feed's turn, so all services run one at a time](slow-services-keep-a-feeds-turn.md)
- [A slow worker could not ack a chunked message in a transaction](a-slow-worker-could-not-ack-chunks.md)
- [A source believed an admission that was older than its feed](an-admission-was-older-than-its-feed.md)
- [A spare copy was dropped on a release that rested on restored metadata](a-release-outlived-a-restore.md)
- [A stall between two chunks lost their message](a-stall-in-mid-message-lost-the-message.md)
- [A stall lost a table's chunked value](a-stall-lost-a-tables-chunked-value.md)
- [A standby producer was refused for having its leader's name](standby-refused-for-its-name.md)
- [A standby's idle restore points hid the backup](a-standbys-idle-points-hid-the-backup.md)
- [A start at a chunked message names its first chunk](a-start-at-a-first-chunk.md)
- [A start or a seek at the latest tore a commit](the-latest-tore-a-commit.md)
- [A starting broker sent MQTT.js away for good](a-refusal-sent-mqttjs-away-for-good.md)
- [A starved thread missed a hang-up](a-starved-thread-missed-a-hang-up.md)
- [A state ledger that could not be true ended the broker](topic-starts-in-the-future.md)
- [A static leader missed added partitions](a-static-leader-missed-added-partitions.md)
- [A storage node took another build's files for damage](unreadable-files-taken-for-damage.md)
- [A store that refuses missing objects stopped uploads and restores](a-refusal-hid-a-missing-object.md)
- [A stray file kept a retired token key valid](a-stray-file-kept-a-retired-key.md)
- [A stuck shard blamed the storage nodes for a missing object](a-stuck-shard-blamed-the-storage-nodes.md)
- [A stuck view kept every later table](a-stuck-view-pins-every-table.md)
- [A subscribe that came late took its own reader's place](a-late-subscribe-took-a-readers-place.md)
- [A subscription at the latest began inside a commit](the-latest-began-inside-a-commit.md)
- [A subscription that an operator prepared lacked the table](a-prepared-subscription-lacked-the-table.md)
- [A subscription's first loss raised no alert](a-first-loss-raised-no-alert.md)
- [A successor without memory gave up a chunked message that was finished](a-successor-gave-up-a-finished-message.md)
- [A sum of sizes blurred the count of what expired](a-sum-blurred-an-expiry.md)
- [A survey counted entries that had been cut off their file](truncated-entries-came-back.md)
- [A sync was believed although an earlier one had failed](sync-believed-after-a-failed-one.md)
- [A takeover became slower](a-takeover-became-slower.md)
- [A takeover decompressed a whole read in one turn](a-replay-decompressed-in-one-turn.md)
- [A takeover left no will](a-takeover-left-no-will.md)
- [A takeover restarted the patrol](a-takeover-restarted-the-patrol.md)
- [A tenant's administrators outlived it by a moment](a-tenants-rights-outlived-it.md)
- [A termination named too early an end](a-termination-named-too-early-an-end.md)
- [A test of freed memory failed by chance](a-test-of-freed-memory-shared-its-process.md)
- [A test took a pong for a refusal](a-test-took-a-pong-for-a-refusal.md)
- [A thousand expired messages were counted as 25](expired-batches-were-miscounted.md)
- [A time to live let retention pass an attached reader](a-limit-overtakes-a-reader.md)
- [A time to live or a backlog limit hid retained messages from readers](limits-hid-retained-messages.md)
- [A time to live outlived its namespace](a-limit-outlived-its-namespace.md)
- [A time to live that was lifted went on expiring](lifted-time-to-live.md)
- [A token for one truck set the whole fleet's schema](one-source-set-the-feeds-schema.md)
- [A token made a rebuild stop a healthy cluster](a-token-made-a-rebuild-stop-the-cluster.md)
- [A topic looked unused just after a takeover](a-topic-looked-unused-after-a-takeover.md)
- [A topic named `partitioned` could not be deleted](topic-named-partitioned.md)
- [A topic that was deleted and made anew repeated its message IDs](deleted-topic-repeated-its-ids.md)
- [A topic's age limit was refused in a namespace that keeps nothing](an-age-was-refused-beside-a-zero.md)
- [A topic's IDs fell after `accept-loss`](ids-fell-after-a-loss.md)
- [A topic's number of partitions fell](a-partition-count-fell.md)
- [A torn append to the catalogue's copy was taken for a lost disk](a-torn-catalogue-stopped-a-rebuild.md)
- [A transaction's ack outlived an operator's rewind](a-transactions-ack-outlived-a-rewind.md)
- [A trim during a second upload stopped a shard's backups](a-trim-stopped-the-uploads.md)
- [A trim whose record was lost shifted a topic's cursors](lost-trim-shifts-cursors.md)
- [A trimmed generation stayed on a disk](deleted-before-the-watch.md)
- [A truck blocked its own revocation](a-truck-blocked-its-own-revocation.md)
- [A twin that was ignored had a chunk stored twice](an-ignored-twin-doubled-a-chunk.md)
- [A twin was lost after Go's client had repeated an attach](a-twin-was-taken-for-a-stragglers-copy.md)
- [A view at the latest missed a deletion, got half a commit, or was refused](a-view-at-the-latest-missed-a-deletion.md)
- [A view changed its table, in two ways](a-view-changed-its-table.md)
- [A view missed a deletion, or stayed on an old table](a-view-missed-a-deletion.md)
- [A warning of the JVM failed a test by chance](a-jvm-warning-failed-a-test.md)
- [A web page deleted a topic](web-page-deleted-a-topic.md)
- [A will locked its device out, or was dropped](a-will-locked-its-device-out.md)
- [A will that cannot be stored locked its device out](an-unstorable-will-locks-its-device-out.md)
- [A worker that subscribed again to its share lost a batch, or ended the broker](an-old-ack-met-a-new-tap.md)
- [A write could fail without any sync reporting it](a-write-can-fail-unreported.md)
- [A wrong clock expired what a restore point needed](a-wrong-clock-expired-what-a-point-needed.md)
- [A wrong clock shut a broker out of its bucket](a-wrong-clock-shut-a-broker-out-of-its-bucket.md)
- [A zero on the command line deleted everything](zero-on-the-command-line.md)
- [Abandoned chunks evicted a backlog](abandoned-chunks-evicted-a-backlog.md)
- [Aborts stopped a namespace's transactions for good](aborts-stopped-a-namespaces-transactions.md)
- [Acked bytes counted against a consumer that is not durable](acked-bytes-counted-against-a-reader.md)
- [Acks from before a seek took effect after it](acks-outlived-a-seek.md)
- [Acks of a table of format 2 had receipts, and did nothing](acks-of-an-old-table-did-nothing.md)
- [Acks that clients do not send as they were asked](acks-that-clients-do-not-send.md)
- [Acks that waited aborted every transaction](waiting-acks-aborted-every-transaction.md)
- [Acks used up the reserve while the bucket was down](a-buckets-outage-used-up-the-reserve.md)
- [Adding partitions dropped Python's confirmed messages](growth-dropped-pythons-messages.md)
- [Admin requests had no bound](admin-requests-had-no-bound.md)
- [Admins never found a Kafka group that had moved](admins-never-found-a-moved-kafka-group.md)
- [After a crash, holes were taken for damage](holes-were-taken-for-damage.md)
- [After a growth, one HTTP producer's name was another's](http-names-collided-after-a-growth.md)
- [After a rack was lost, a restart of etcd stopped all takeovers](a-lost-rack-stopped-a-cold-start.md)
- [After a rebuild, a substitute could hide a second bad disk](a-substitute-hid-a-second-bad-disk.md)
- [After a rebuild, one bad node counted as two](one-bad-node-counted-twice.md)
- [After a restore, a message named a deleted topic's schema](a-deleted-schema-came-back.md)
- [After a restore, a node dropped the copy that repair had given it](forgotten-repair-dropped-the-copy.md)
- [After a restore, a plain topic was made anew with partitions](a-plain-topic-was-made-anew.md)
- [After a restore, packet IDs hid new messages at QoS 2](a-restore-brought-packet-ids-back.md)
- [After a rolling restart, Go's producers circle among the gateways](go-circles-among-gateways.md)
- [After a routine restart, one rack alone confirmed messages](one-rack-confirmed-alone.md)
- [After a seek by time, Go's acks in transactions conflicted with nothing](acks-conflicted-after-a-seek-by-time.md)
- [After a seek by time, Go's acks in transactions were refused](a-search-taught-no-sizes.md)
- [After an accepted loss of a shard's state, aborted messages reappeared](a-salvage-shows-aborted-messages.md)
- [After an accepted loss, old packet IDs hid new messages at QoS 2](an-accepted-loss-brought-packet-ids-back.md)
- [After an accepted loss, Pulsar's rule dropped the resend of a lost message](number-outlived-a-lost-entry.md)
- [After an unload, Go's producer was given other messages' IDs](receipts-followed-the-close.md)
- [After an upgrade, the retention took the first chunks of an unacked message](retention-took-an-older-builds-first-chunks.md)
- [After drains, merges failed, and without etcd nothing old could be read](an-owner-never-learnt-of-moved-seats.md)
- [An abandoned link accused its own broker](abandoned-link-accused-its-broker.md)
- [An abort and its nack could repeat for ever](an-abort-and-its-nack-never-ended.md)
- [An abort lost a plain message that had a receipt](an-abort-lost-a-plain-message.md)
- [An accepted loss brought a replaced feed back](an-accepted-loss-brought-a-replaced-feed-back.md)
- [An accepted loss undid the shards' half of a change](an-accepted-loss-undid-half-a-change.md)
- [An ack covered a message that a transaction held](an-ack-covered-a-held-message.md)
- [An ack was refused once its ID had been packed into 64 bits](a-packed-id-was-refused.md)
- [An acked order came again on a live connection](an-acked-order-came-again.md)
- [An admin took a new Kafka group](an-admin-took-a-new-kafka-group.md)
- [An admission read two moments](an-admission-read-two-moments.md)
- [An admitted change of schema gave consumers wrong values](a-changed-schema-gave-wrong-values.md)
- [An alias made a packet too large, and a refused message was released](an-alias-made-a-packet-too-large.md)
- [An attach for a device outlived its client](a-devices-attach-outlived-its-client.md)
- [An attach of Go's client overtook its own sends](attach-overtook-its-own-sends.md)
- [An earlier build's session lost its filters with its subscription and its topic](an-old-session-lost-its-filters.md)
- [An emptied node counted as two copies](emptied-node-counted-twice.md)
- [An emptied node of a full cluster never finished its refill](a-full-disk-never-refilled.md)
- [An entry was neither readable nor lost](neither-readable-nor-lost.md)
- [An etcd member that went on alone lost its last write](etcd-alone-lost-its-last-write.md)
- [An etcd that went backwards without a cold start had no roll call](resumed-etcd-had-no-roll-call.md)
- [An export changed what was stored](an-export-changed-what-was-stored.md)
- [An extra holder never caught up, or did so too soon](extra-holder-caught-up.md)
- [An HTTP repeat missed its first attempt after a growth](an-http-repeat-missed-its-first-attempt.md)
- [An idle window kept the read budget](an-idle-window-kept-the-read-budget.md)
- [An inherited overdraft locked out the producers that came with it](overdraft-locked-out-producers.md)
- [An interrupted rebuild could not be repeated once a member had restarted](an-interrupted-rebuild-was-refused.md)
- [An old disk beside an empty one lost messages in silence](an-old-disk-admitted-nothing.md)
- [An old packet ID hid an order, if the device had dropped its filters around a deletion](an-unsubscribe-hid-a-lost-packet-id.md)
- [An older build's state was called a loss, and accepting it discarded durable acks](older-format-called-a-loss.md)
- [An older Go consumer missed a close that came just after its answer](old-go-missed-an-early-close.md)
- [An older Go consumer panicked at a second reconnection](old-go-panicked-at-a-second-reconnection.md)
- [An operator rewound a reader in vain](an-operator-rewound-a-reader-in-vain.md)
- [An ordinary commit was taken for a snapshot](ordinary-commit-taken-for-a-snapshot.md)
- [An outage paged nobody](an-outage-paged-nobody.md)
- [An overtaken send was acknowledged and dropped](overtaken-send-called-duplicate.md)
- [An owner did not replace the lost entries of its state ledger](owner-did-not-replace-lost-state.md)
- [An owner that had been cut off passed an old seek on](a-cut-off-owner-passed-an-old-seek-on.md)
- [An owner that had been paused passed an old seek on](a-paused-owner-passed-an-old-seek-on.md)
- [An owner that was cut off from the cluster kept its clients](marooned-owner-kept-its-clients.md)
- [An unsubscribe ignored the consumers that a takeover had cut off](an-unsubscribe-ignored-awaited-consumers.md)
- [An upgrade failed halfway without etcd 3.4](an-upgrade-failed-without-etcd-3-4.md)
- [Another cluster's directory replaced both good members](another-clusters-directory-replaced-the-members.md)
- [Another namespace's retention deleted a salvaged topic](retention-took-a-salvaged-topic.md)
- [Any token could write as a lane](any-token-could-write-as-a-lane.md)
- [Archived generations kept the disks full](archived-generations-kept-the-disks-full.md)
- [At QoS 2, a batch overtook a single message](a-batch-overtook-a-single-message.md)
- [Batches shrank a device's window at QoS 1](batches-shrank-a-devices-window.md)
- [Behind nginx, Paho was taken for a web page](paho-was-taken-for-a-page.md)
- [Behind the proxy, pulsar-rs waited for a silent broker](one-host-behind-the-proxy.md)
- [Busy lanes share one storage node beyond its limit](hot-lanes-share-a-node.md)
- [Changes that outran the disks kept a snapshot from ending](changes-outran-a-snapshot.md)
- [Checks that the fixes left looser](checks-that-are-looser.md)
- [Chunks that a takeover replayed held their ledger past its retention](replayed-chunks-held-their-ledger.md)
- [Closing one connection stopped a lane for seconds](consumers-left-one-by-one.md)
- [Commands changed what they were not told to](commands-changed-what-they-were-not-told-to.md)
- [Compaction misread the keys and values of Kafka's records](compaction-misread-kafkas-records.md)
- [Compactions, acks and a third seat used up the reserve, and then nothing could be freed](the-reserve-was-eaten.md)
- [Consumers catching up ran storage nodes out of memory](catch-up-exhausts-a-node.md)
- [Consumers lost chunked messages, because chunks were delivered one by one](chunks-delivered-one-by-one.md)
- [Damage that had been mended kept its whole chunk](mended-damage-pins-its-chunk.md)
- [Damage that had been repaired stopped a later recovery](old-journal-gap-counted-again.md)
- [Deduplication began between a claim and its fences](deduplication-began-between-a-claim-and-its-fences.md)
- [Deduplication counted an aborted transaction's sequence IDs](deduplication-counted-an-aborted-transaction.md)
- [Delayed messages blocked a subscription even after its backlog was cleared](cleared-delays-blocked-a-subscription.md)
- [Delayed messages ended Python's recount too soon](delayed-messages-ended-a-recount.md)
- [Delayed messages waited for ever for the gaps that only they could close](delayed-messages-waited-for-their-own-gaps.md)
- [Delayed messages with scattered times fell far behind](overdue-delays-drained-slowly.md)
- [Deleted keys stayed in a table](deleted-keys-stayed-in-a-table.md)
- [Deleted messages were reported as damage after a restart](holes-were-reported-as-damage.md)
- [Devices kept a broker that no client reached from standing aside](devices-hid-a-barred-broker.md)
- [Devices that have left lengthen a migration's pause](devices-lengthen-a-migrations-pause.md)
- [Drains that were begun together stopped a healthy cluster](drains-begun-together-stopped-a-cluster.md)
- [Each device unpacked every entry, uncharged and all in one turn](each-device-unpacked-every-entry.md)
- [Each new owner refused Go's reader once more](each-owner-refused-gos-reader.md)
- [Each topic watcher kept megabytes of its matching](watchers-kept-their-matching.md)
- [Early permits brought messages that the client dropped](early-permits-brought-dropped-messages.md)
- [Empty properties took 24 times their charge](empty-properties-outgrew-a-schema.md)
- [Entries in memory were counted as intact copies](memory-was-counted-as-a-copy.md)
- [Equal message ids in two topics](equal-ids-in-two-topics.md)
- [Expired retained messages kept their room](expired-retained-messages-kept-their-room.md)
- [Faults of readers that seek or resume](faults-of-readers-that-seek-or-resume.md)
- [Five addresses could fill a port's lobby](five-addresses-could-fill-a-ports-lobby.md)
- [Five changes waited for some other commit](changes-waited-for-another-commit.md)
- [Five kinds of memory were in no budget](memory-that-no-budget-saw.md)
- [Flink's source skips the rest of a batch, and repeats after a reconnection](flinks-source-skips-and-repeats.md)
- [Forgetting a rack ended the rule of two racks](forgetting-a-rack-ended-the-rule-of-two.md)
- [Four excuses of the promise check were too wide](four-excuses-were-wide.md)
- [Four faults inside Python's and C++'s client, which no broker can avoid](faults-inside-the-cpp-client.md)
- [Four kinds of work over a shard's names took seconds in one turn](long-turns-over-names.md)
- [Fourteen commits of fixes were lost](fixes-that-were-left-behind.md)
- [Gaps in the first fix of views](gaps-in-exact-views.md)
- [Gathered acks outlived an operator's reset](acks-outlived-an-operators-reset.md)
- [Go 0.22 broke two workarounds](go-0-22-broke-two-workarounds.md)
- [Go granted permits for acked messages, and blocked its own connection](go-granted-permits-for-acked-messages.md)
- [Go hid a transaction's message in a plain batch](go-hides-a-transaction-in-a-plain-batch.md)
- [Go kept only the last chunk of Python's message](go-keeps-only-the-last-chunk.md)
- [Go never got past a dead door](go-never-got-past-a-dead-door.md)
- [Go took an earlier chunk's receipt for that of the last](go-took-a-late-receipt-for-its-last-chunk.md)
- [Go's ack was read with a guessed count of messages](an-ack-rested-on-a-guessed-count.md)
- [Go's client before 0.17 stored its resends many times](old-go-doubled-its-resends.md)
- [Go's client discarded messages after a seek](go-discards-after-a-seek.md)
- [Go's client forgot a consumer that had subscribed again](go-forgot-its-new-attach.md)
- [Go's client locked itself out of a producer name](closed-go-producer-kept-its-name.md)
- [Go's client read a connection that it had closed](go-read-a-closed-connection.md)
- [Go's consumer acted late on its first answer, and dropped a message](go-acted-late-on-its-first-answer.md)
- [Go's consumer is its own rival when it subscribes by two ways](go-is-busy-with-itself.md)
- [Go's consumer was sent twice its queue, and lost messages](go-granted-its-queue-twice.md)
- [Go's plain ack covered a message whose transaction was aborted](gos-plain-ack-covers-an-aborted-one.md)
- [Go's plain messages died with an abort](gos-plain-send-died-with-an-abort.md)
- [Go's producer took a closed connection's receipt](go-took-a-closed-connections-receipt.md)
- [Go's reader dropped an entry when it reconnected](go-reader-drops-an-entry.md)
- [Go's reader got its last message again at each reconnection](go-reader-repeated-its-last-message.md)
- [Go's reader got the batch before the time that it had sought to](go-reader-got-the-batch-before-its-seek.md)
- [Go's reader got the message at its start again](go-reader-repeated-its-start.md)
- [Go's reader misjudges the ID of a chunked message](go-misjudges-a-chunked-messages-id.md)
- [Go's reader skipped a message after two quick seeks](go-reader-skipped-after-two-seeks.md)
- [Go's reader skipped messages after a seek back to a time](go-reader-skipped-after-a-seek-back.md)
- [Go's second subscribe crossed a delivery](go-subscribed-twice.md)
- [Go's `Subscribe` never returned](go-subscribe-never-returned.md)
- [Go's `Unsubscribe` was refused right after a seek](go-could-not-unsubscribe-after-a-seek.md)
- [HTTP refused a token under the provider's new key](http-refused-a-new-keys-token.md)
- [Idle blocks of numbers refused transactions](idle-blocks-refused-transactions.md)
- [In a rolling upgrade with racks, the first new storage node ended every old node](a-pledge-ended-earlier-builds.md)
- [Java consumers that shared a subscription without durability lost messages at a move](a-quick-sharer-passed-over-a-slow-ones-queue.md)
- [Java could not ack a table's chunked row in a transaction](a-tables-chunks-cannot-be-held.md)
- [Java dropped its connection again and again while every disk was slow](java-dropped-its-connection-for-a-closed-consumer.md)
- [Java queues one old message after it has asked for redelivery](java-queued-a-message-after-its-nack.md)
- [Java repeated a skip, and twice as many messages were dropped](java-repeated-a-skip.md)
- [Java's client took a message from before its seek for one from after it](java-sorted-a-message-after-its-seek.md)
- [Java's consumer got a partition's messages out of order after its topic had grown](java-reordered-after-a-growth.md)
- [Java's consumer of several partitions dropped messages during its seek](java-dropped-messages-during-its-seek.md)
- [Java's peek lacked a message's properties](javas-peek-lacked-properties.md)
- [Java's producer repeats a message that it would chunk on a non-persistent topic](java-repeats-chunks-without-persistence.md)
- [Java's producer sent a message ahead of its resends](java-sent-ahead-of-its-resends.md)
- [Java's reader of several partitions was held after a seek of its client's own](java-reader-was-held-after-its-own-seek.md)
- [Java's subscribe to a pattern failed while its broker had no etcd](a-list-of-topics-was-refused.md)
- [Journal sectors that became readable again stopped a later recovery](unreadable-journal-came-back.md)
- [Kafka's admin calls ran with a node's rights, in one queue](kafkas-admins-acted-as-a-node.md)
- [Kafka's admin could not repeat a growth](kafkas-admin-could-not-repeat-a-growth.md)
- [Kafka's clients stay at a dead gateway](kafkas-clients-stay-at-a-dead-gateway.md)
- [Kafka's consumer needed the bucket for records that were on the disks](kafkas-tail-needs-the-bucket.md)
- [Kafka's offsets repeated after a restore of all disks](offsets-repeated-after-a-restore-of-disks.md)
- [Kafka's offsets were too sparse for real clients](kafkas-offsets-were-too-sparse.md)
- [Kafka's reader took every entry for one step and one answer](kafkas-reader-took-an-entry-for-one-step.md)
- [Kafka's readers kept records that they should have let go](kafkas-readers-kept-what-they-should-not.md)
- [Kafka's search by time missed a record that was far ahead](a-search-by-time-missed-a-record-far-ahead.md)
- [Kafka's settings and a topic's retention disagreed](kafkas-settings-and-the-retention-disagreed.md)
- [KafkaJS could not reset a group](kafkajs-could-not-reset-a-group.md)
- [KafkaJS loses records when a partition moves](kafkajs-loses-records-when-a-partition-moves.md)
- [Key ranges and other options were accepted and ignored](key-ranges-ignored.md)
- [Leads that nobody has traced](untraced-leads.md)
- [librdkafka never asked for its offsets again](librdkafka-never-asked-for-its-offsets-again.md)
- [librdkafka took a broker's doubt for an unknown topic](librdkafka-took-doubt-for-an-unknown-topic.md)
- [Long lists of topics piled up before a slow lane](a-long-list-left-its-room-early.md)
- [Lookups were redirected in a circle](lookups-went-in-a-circle.md)
- [Many services behind on a feed stopped a lane](feeds-turns-stopped-a-lane.md)
- [Marks of expiry from before a restore deleted at once](old-marks-of-expiry-deleted-at-once.md)
- [Members whose disks had been full never formed a quorum again](full-members.md)
- [Message IDs fell, or one named two messages](ids-fell.md)
- [Messages expired by their producer's clock](expired-by-the-producers-clock.md)
- [Messages were acked for a device that was never sent them](messages-were-acked-for-a-device-unsent.md)
- [Messages with the very same bytes were taken for each other's resends](twins-were-taken-for-resends.md)
- [MirrorMaker waits for ever for the partitions of a topic that its producer has made](mirror-maker-waits-for-partitions.md)
- [Names that hash alike stalled every successor](names-that-hash-alike.md)
- [New messages were acknowledged and dropped because of their sequence IDs](numbers-dropped-new-messages.md)
- [No test noticed when the syncs were taken out](no-test-saw-a-missing-sync.md)
- [Noise moved a shard under a steady load](noise-moved-a-shard.md)
- [Older releases of Python's client counted again unnoticed](old-python-counted-again.md)
- [One abort echoed for good](one-abort-echoed-for-good.md)
- [One ack from pulsar-rs acked a whole batch](pulsar-rs-acked-a-whole-batch.md)
- [One ack took gigabytes](an-ack-claimed-a-huge-batch.md)
- [One bad sector kept a storage node from starting](unreadable-identity.md)
- [One broker's fast clock deleted messages early](one-fast-clock-deleted-early.md)
- [One byte bought a roll, and a snapshot](a-byte-bought-a-roll.md)
- [One client's burst takes a broker out of service for minutes](a-burst-empties-a-broker.md)
- [One client's questions could crowd a broker's claims out of etcd](questions-crowded-out-claims.md)
- [One connection left its will twice](a-connection-left-its-will-twice.md)
- [One damaged byte in standalone's metadata made every message unreadable](standalones-metadata-had-one-copy.md)
- [One damaged byte stopped standalone for good](standalone-could-not-accept-a-loss.md)
- [One disk that read slowly held backlogs and repair to 0.3 MB a second](one-slow-disk-set-the-pace-of-reads.md)
- [One flipped bit in one etcd member deleted every copy](one-members-word-deleted-every-copy.md)
- [One forged batch starved a topic's consumers](forged-batch-starved-consumers.md)
- [One high sequence ID spoiled its producer's name for good](highest-sequence-id-spoiled-a-name.md)
- [One id led to two shards](one-id-led-to-two-shards.md)
- [One large message to many devices stopped all their publishing](a-broadcast-stopped-the-fleet.md)
- [One look at a message took gigabytes](one-look-took-gigabytes.md)
- [One message stopped a lane for ten seconds](dispatch-had-no-end.md)
- [One namespace could fill etcd](namespace-could-fill-etcd.md)
- [One namespace's backlogs starved every other's](one-backlog-starved-the-others.md)
- [One pause of a broker stopped billing](late-sends-stopped-billing.md)
- [One publish over HTTP took gigabytes](one-publish-over-http-took-gigabytes.md)
- [One refused send ended a Go producer for good](refused-send-ended-a-go-producer.md)
- [One schema stopped a broker's takeovers](schema-stopped-the-control-thread.md)
- [One silent name server stopped the backup](a-silent-name-server-stopped-the-backup.md)
- [One slow snapshot followed another, and no attach got through](one-snapshot-after-another.md)
- [One stuck shard hid all the other shards of its owner](a-stuck-shard-hid-its-owner.md)
- [One stuck shard stopped every restore point](a-stuck-shard-stopped-the-backup.md)
- [One token could silence another by using its producer's name](stolen-name.md)
- [One topic's rate held up other callers' publishes over HTTP](a-rate-held-up-other-callers.md)
- [One unanswered upload stopped the backup for five minutes](an-unanswered-upload-stopped-the-backup.md)
- [One wrong clock blinded the backup's age](one-wrong-clock-blinded-the-backups-age.md)
- [One wrong clock won while a node was down](one-clock-won-while-a-node-was-down.md)
- [Opening a batch froze the lane](opening-a-batch-froze-the-lane.md)
- [Ordinary files and host names were misread](files-and-hosts-were-misread.md)
- [Overlapping growths lost a subscription, or brought one back](overlapping-growths.md)
- [Paho publishes a message that it has released](paho-publishes-a-released-message.md)
- [Partial acks killed a shard's owner, and then each successor](partial-acks-killed-every-owner.md)
- [Policies were accepted and ignored](policies-accepted-and-ignored.md)
- [Producers waited for over half a minute while every disk was slow](producers-waited-on-slow-disks.md)
- [Pulsar's deduplication dropped messages after it had been turned off](deduplication-not-heard.md)
- [Pulsar's rule dropped messages after it was turned off](rule-by-number-outlived-its-policy.md)
- [Pulsar's rule dropped messages that the application had never numbered](clients-own-numbers-were-dropped.md)
- [Pulsar's rule judged a batch by its first sequence ID](a-batch-hid-its-numbers.md)
- [pulsar-rs ends a consumer's stream when one reconnection fails](pulsar-rs-ends-its-stream.md)
- [pulsar-rs hangs in a consumer's close while its queue is full](pulsar-rs-hangs-in-its-close.md)
- [pulsar-rs lost its consumers to a rebalance, and its resends were not deduplicated](pulsar-rs-hung-up-and-doubled.md)
- [Python 3.10 did not subscribe again when it was told to](python-3-10-ignored-try-again.md)
- [Python counted again although its receipts had left in time](python-ignored-every-receipt.md)
- [Python discards an empty message that ZLib has compressed](python-discards-a-zlib-tombstone.md)
- [Python dropped a chunked message that came again after a break](python-dropped-a-chunked-message-that-came-again.md)
- [Python left out a sequence ID of 0, and a later message was dropped](python-left-out-a-zero.md)
- [Python's question overtook its own subscribe](python-asked-before-it-subscribed.md)
- [Python's seek returned although it had failed](python-took-an-error-for-success.md)
- [Reading from the bucket takes a small broker beyond `memory_bytes`](a-catch-up-from-the-bucket-passes-memory-bytes.md)
- [Reading one schema read them all](schema-read-fetched-every-version.md)
- [Reads stop while another program has filled the disks](another-program-filled-the-disks.md)
- [Reads that waited in a long queue were asked again and again](reads-in-a-long-queue-were-asked-again.md)
- [Reads went first to the nodes that had lost their disks](reads-asked-for-lost-disks-first.md)
- [Releases were repeated out of order](releases-were-repeated-out-of-order.md)
- [Repair filled the first node of a rack to return](repair-filled-the-first-node-back.md)
- [Repair lost its order on a slow disk](repair-lost-its-order-on-a-slow-disk.md)
- [Repair moved a seat onto the only other copy](seat-moved-onto-the-other-copy.md)
- [Resends behind dropped repeats lost their IDs](resends-behind-dropped-repeats.md)
- [Resends that had come too late looked like twins, and doubled the message behind them](late-resends-looked-like-twins.md)
- [Resends were stored twice, and a returning producer was held for 35 seconds](doubtful-resends-doubled-or-held.md)
- [Restarts used up a full node's reserve](restarts-used-up-the-reserve.md)
- [Restored metadata lost messages and gave out their IDs again](restored-metadata-reused-ids.md)
- [Restores before a rebuild lost topics, and changed what messages meant](restores-before-a-rebuild.md)
- [Retained messages outgrow what 0.1.0 allows, before the upgrade is final](retained-messages-outgrow-the-way-back.md)
- [Retained messages outlived their filter](retained-messages-outlived-their-filter.md)
- [Retention could not free a shared file on a full disk](a-rewrite-needed-room-to-make-room.md)
- [Retention cut the last chunked message in two](retention-cut-the-last-shown-message.md)
- [Retention in a topic that was made again does not wait for an absent device](retention-passed-an-absent-device.md)
- [Retention left a gap where a chunked message was](retention-left-a-gap-for-a-chunked-message.md)
- [Sarama could not start with a recent version in its settings](sarama-could-not-start-with-a-version.md)
- [Sarama skipped its backlog behind a gap in the offsets](sarama-skipped-its-backlog.md)
- [Seeds that still fail](open-seeds.md)
- [Setting a topic's age also pinned its namespace's size limit](one-limit-set-the-other.md)
- [Several compactions filled the disks together, and none could end](compactions-filled-the-disks-together.md)
- [Silent sockets kept everybody else waiting](silent-sockets-blocked-a-port.md)
- [Six hours of restore points named a lost piece](points-named-a-lost-piece.md)
- [Small requests of Kafka's took gigabytes](small-requests-of-kafkas-took-gigabytes.md)
- [Sockets' buffers were limited one by one](buffers-had-no-sum.md)
- [Standalone was ready too early, and refused its first client](standalone-was-ready-too-early.md)
- [Stats, a deletion and topic watchers each took a broker past 768 MiB](answers-outgrew-their-questions.md)
- [Storage nodes that ran through a restore overwrote their copies](running-nodes-missed-a-restore.md)
- [Tests that passed without judging anything](tests-that-judged-nothing.md)
- [The admin API misread the names that Java wrote](the-admin-api-misread-names.md)
- [The admin API refused the longest names of plain topics](the-longest-plain-names-were-refused.md)
- [The admin API's ID by time passed over messages of that time](an-id-by-time-passes-messages.md)
- [The backlog that was shown was not the one that was enforced](two-backlogs.md)
- [The balancer moved a shard a minute after all traffic had ended](idle-cluster-moved-a-shard.md)
- [The bucket's keys were read once](the-buckets-keys-were-read-once.md)
- [The chart's Service lost every broker when etcd lost its quorum](the-chart-closed-without-etcd.md)
- [The checker demanded a promotion from an emptied far disk](the-checker-promoted-from-an-emptied-far-disk.md)
- [The console was green beside dead nodes](the-console-was-green-beside-dead-nodes.md)
- [The default budgets were too small for Harbormesh's clients on one lane](defaults-too-small-for-one-lane.md)
- [The deletion of one partition took its subscriptions](a-deleted-partition-lost-its-subscriptions.md)
- [The disk's mark took an error that a test meant for messages](the-mark-took-a-tests-error.md)
- [The disks let go of the only good copy](the-disks-let-go-of-the-good-copy.md)
- [The drills of a broker's failure left figures empty](drills-measured-nothing.md)
- [The end of a terminated topic broke its consumers' connections](the-end-of-a-topic-broke-connections.md)
- [The entry that a returning consumer had discarded held its key for ever](a-discarded-start-held-its-key.md)
- [The first broker after a power cut takes every shard](early-broker-takes-every-shard.md)
- [The first node to meet a restored etcd decided what came back](an-old-copy-went-first.md)
- [The Go client was not recognised](go-client-not-recognised.md)
- [The history that a restore abandons stays in the bucket](abandoned-shards-stay-in-the-bucket.md)
- [The holes on a node without room are never filled](a-full-seat-keeps-its-holes.md)
- [The last ID named a message that had been given up](last-id-names-a-lost-message.md)
- [The last ID named a message that retention had cut in two](last-id-named-a-message-cut-in-two.md)
- [The last ID named an entry that nobody is shown](the-last-id-named-a-void-entry.md)
- [The last member saved the catalogue alone](the-last-member-saved-alone.md)
- [The last message ID named a chunk of an unfinished message](last-id-named-an-unfinished-message.md)
- [The level made a restored catalogue look newer than its copies](the-level-made-a-restored-catalogue-look-new.md)
- [The list of Kafka's groups was silently short](the-list-of-kafkas-groups-was-silently-short.md)
- [The loss of a generation with very many topics could not be accepted](a-large-loss-could-not-be-accepted.md)
- [The new rules for held messages stalled workers](the-rules-for-held-messages-stalled-workers.md)
- [The next chunk completed a torn header, and was hidden by it](the-next-chunk-completed-a-torn-header.md)
- [The producer that devices share stayed too long](the-devices-producer-stayed-too-long.md)
- [The promise check's excuses could hide a loss or a hang](excuses-could-hide-a-loss.md)
- [The questions of closed connections overflowed a lane's inbox](old-questions-overflowed-a-lanes-inbox.md)
- [The receipt for a forwarded message's resend named no message](a-forwarded-resend-lacked-its-id.md)
- [The receipt of a resend named message -1:-1](receipt-of-a-resend-had-no-id.md)
- [The records of closed generations outgrew a storage node's memory](records-outgrew-a-storage-node.md)
- [The resend of a message that had been given up was dropped](fingerprint-outlived-a-hole.md)
- [The reserve did not cover inodes](the-reserve-had-no-inodes.md)
- [The scrub waited for etcd](the-scrub-waited-for-etcd.md)
- [The shipped proxy dropped every broker after 20 days](the-proxy-dropped-every-broker.md)
- [The simulator could not see an early drop by a backlog limit](the-simulator-missed-early-drops.md)
- [The simulator expected a Java reader to go back after a seek that never arrived](the-simulated-reader-trusted-a-lost-seek.md)
- [The simulator judged one broker's turn at the end of another's](another-brokers-turn-judged-a-clash.md)
- [The simulator spoiled a disk before the last one was made up for](a-repairs-target-counted-as-a-copy.md)
- [The simulator took a rightful abort for one that nobody had asked for](an-unwritten-refusal-looked-like-an-unasked-abort.md)
- [The simulator's checker believed a deletion that was never saved](the-checker-believed-an-unsaved-deletion.md)
- [The simulator's checker counts a late seek for the wrong subscribe](the-checker-counted-a-late-seek-twice.md)
- [The simulator's checker misplaced a seek by time](the-checker-misplaced-a-seek-by-time.md)
- [The simulator's checker overlooked a lookalike's chunks](the-checker-overlooked-a-lookalikes-chunks.md)
- [The simulator's checker took a deposed seeker for a rival](the-checker-took-a-deposed-seeker-for-a-rival.md)
- [The simulator's Java client counted its requests from zero](the-simulated-java-counted-from-zero.md)
- [The source's retention leaves a gap in a migrated topic](retention-leaves-a-gap-in-a-migration.md)
- [The status said "safe" of what it had not seen](the-status-called-missing-copies-safe.md)
- [The terminal's commands took a pipe for the program behind it](a-pipe-took-acks-and-line-ends.md)
- [The tests filled the disk](the-tests-filled-the-disk.md)
- [The throttle answered a ping for its client, and resends were stored twice](throttle-answered-for-the-client.md)
- [The upgrade of a restored site doubled messages at QoS 2](an-upgrade-passed-for-a-restore.md)
- [Three faults inside the clients' table views](faults-of-table-views.md)
- [Three ways in which members did not come back](members-did-not-come-back.md)
- [Throughput collapsed when all disks were too slow](slow-disks-collapsed.md)
- [TLS records without data kept a thread to themselves](empty-records-kept-a-thread.md)
- [To a test, every object of the bucket looked deleted](every-object-looked-deleted.md)
- [Tokens that were meant for something else got in](a-logout-token-logged-in.md)
- [Turning deduplication on dropped Python's open batch](turning-deduplication-on-dropped-a-batch.md)
- [Two first frames of Kafka's were misread](two-first-frames-of-kafkas-were-misread.md)
- [Two Go readers with the same names shared a place](go-namesakes-shared-a-place.md)
- [Two HTTP callers got one message's ID](http-namesakes-were-merged.md)
- [Two namesakes on an unknown client made one message of two](unknown-namesakes-mixed-their-chunks.md)
- [Two subjects with one producer name were told a stale last sequence ID](namesakes-were-told-a-stale-number.md)
- [Two targets took the last repair from each other for ever](two-targets-stole-the-last-repair.md)
- [Two tests failed in their set-up, for no fault of the product's](two-tests-assumed-too-much.md)
- [Two things that `e6206ed` did not save are missed once, at the upgrade](what-an-earlier-build-did-not-save.md)
- [Two waits inside Java's client, which no broker can end](two-waits-inside-the-java-client.md)
- [Under a time to live, receipts came in bursts while the disks were behind](receipts-came-in-bursts.md)
- [Under a time to live, receipts waited for a snapshot](receipts-waited-for-a-snapshot.md)
- [Under the chart, a retired token key would have stayed trusted](the-chart-kept-a-retired-key.md)
- [Under TLS a device's goodbye was dropped](tls-dropped-a-goodbye.md)
- [Uploads and late services read the disks many times over](uploads-read-the-disks-many-times.md)
- [Waiting producers kept 120 MB each](held-requests-kept-their-properties.md)
- [What a consumer's client decides alone](what-consumers-decide-alone.md)
- [What only skipped nodes knew of the catalogue was overwritten](skipped-nodes-changes-were-overwritten.md)
- [While etcd was away, new trucks held up known ones](new-trucks-held-up-known-ones.md)
- [With a rack down, a hung node stops publishes for seconds](a-hung-node-beside-a-lost-rack.md)
- [With one member of etcd dead, an upgrade left the cluster stopped](an-upgrade-waited-for-a-dead-member.md)
- [With over five seats, a drain could wait for good](a-wide-drain-waited-for-good.md)
- [Without etcd, a device needs its first topic](a-device-needs-its-first-topic.md)
- [Without etcd, Kafka's clients were told that any name has one partition](without-etcd-any-name-had-one-partition.md)
- [`--recover alone`, left behind, overwrote a healthy quorum](recover-alone-left-in-a-unit-file.md)
- [`cluster finalize` passed a member that had gone back](finalize-passed-a-member-that-had-gone-back.md)
- [`cluster init` dropped nodes from a larger cluster](init-dropped-nodes.md)
- [`cluster init` put one machine into two racks](one-machine-was-in-two-racks.md)
- [`cluster up` on a copy ran the original](a-copy-ran-the-original.md)
- [`cluster up` started the old binary, so an upgrade seemed to work](up-started-the-old-binary.md)
- [`cluster verify` passed a blank cluster](verify-passed-a-blank-cluster.md)
- [`cluster verify` passed with every storage node down](verify-passed-with-every-node-down.md)
- [`consume` reported success although its acks were lost](consume-loses-its-acks.md)
- [`feeds delete` deleted an old topic whose name ends in `*`](feeds-delete-took-a-topic.md)
- [`ledgerline consume` acked encrypted messages, and showed wrong keys](consume-acked-what-it-could-not-read.md)
- [`migrate copy --follow` used up the source's places for readers](following-uses-up-readers-places.md)
- [`storage forget` and `storage drain` overlooked what etcd had forgotten](forget-overlooked-a-lost-history.md)
- [`storage forget` said "That risks nothing" of the last copy](forget-risked-nothing.md)
- [`storage forget` trusted a seat that knew of damage](forget-trusted-a-damaged-seat.md)

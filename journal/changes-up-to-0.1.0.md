# The changes from `dafac1f` to release 0.1.0

**This is a record.** Release 0.1.0 is the commit `c27398b7`. The changelog had these lines then, newest first within each part.

## To upgrade

- **A Go producer that batches can send only one message to a topic in each transaction**, because its later plain messages look the same, and an abort lost them. Set `DisableBatching`, as the manual has always said.
- **A time to live no longer lets retention pass an attached reader**, so one that hangs keeps its topic's messages. Where that could fill the disks, set a backlog limit that evicts.
- `cluster rebuild-metadata` must be of the same build as the storage nodes. If etcd is lost during a rolling upgrade, upgrade the remaining nodes first.
- **The formats `metadata` and `state-ledger` have new records, which earlier builds refuse**, so do not go back to one. Storage nodes and members can be upgraded one by one. Then upgrade the brokers together: `lane-protocol` and `node-api` have changed too, and an earlier broker cannot read a schema that a new one has registered.
- **[A view](../docs/develop/consuming.md#compaction) that may have missed a deletion is refused**: empty it, and read from the earliest message. Do that once for each view that was saved under an earlier build. A compacted topic gets more partitions only with `--force`. Earlier builds refuse a shard once this one has compacted in it.
- If etcd has been restored from a backup and not rebuilt since, rebuild it before you upgrade. The storage nodes' files `catalogue.before-restore` and `catalogue.as-restored` are no longer read. A rebuild needs its command and the nodes to be of one build.
- **A transaction's batch of several messages is refused**, because an abort lost the plain messages that Java puts into one. Where transactions have producers of their own, as with Flink, run `ledgerline namespaces set NAME --unmixed-batches true`, or give those producers the property `unmixed-batches=true`. Elsewhere turn their batching off.
- **A batch of Go's that may hide a transaction's message fails**, where it was delivered even after an abort. Set `DisableBatching` on producers that send in transactions, and give those topics' other Go producers the property `unmixed-batches=true`. Go's transactions wait for one more sync for each topic, unless its namespace has `--unmixed-batches`.
- In a secured cluster, the will of a device that does not connect again is published only if its subject has been granted `produce`. Finish any HTTP repeat that spans a growth before you upgrade. A `producerName` there may not contain `#partitions=`.
- Devices may be unable to connect while only some brokers are upgraded, so upgrade those together. An MQTT name with a control character is now refused.
- A device whose topic was deleted under an earlier build must subscribe again. Delete no topic of devices for a minute after the upgrade, while their sessions copy their filters.
- A kept session of MQTT 3.1.1 gets live messages with `RETAIN` set until its device subscribes again.
- Every command refuses a cluster's folder that has been copied or moved, and whose manifest still names the original. Correct its paths.
- `subscriptions seek` and `expire` refuse a lone `0`: write `latest` or `0s`. Unset a namespace's policy with `DELETE`, not by a `POST` without a body. Have a provider that binds its tokens (`cnf`) issue plain bearer tokens for this cluster.
- A feed such as `v-*` now covers a plain topic such as `v-partition-20270109`. If both exist already, delete the feed and create it again once its subscriptions have caught up.
- Only a feed's name may now end in `*`. A topic of such a name goes on working, but if it is partitioned, patterns leave it out. If it has as many partitions as there are shards, replace it first.
- A new cluster is not served while all its storage nodes name the same `rack`, unless they are on loopback: it could be an emptied rack of a lost cluster. If it is to have one rack, name none. Clusters that exist are not affected.
- **The stored formats are version 3.** Stop the cluster and run `ledgerline cluster upgrade --dir DIR`; `standalone` upgrades itself. [Upgrading](../docs/operate/upgrade.md) has the steps for separate machines.
- Take the new `deploy/haproxy.cfg`: the old one drops every broker after 20 days, if only `/etc/hosts` or a search domain resolves their names.
- The chart's token keys move to a second Secret, so that a retired one leaves running pods. Run the commands that `helm upgrade` prints before you delete a pod. Its probe needs this build, and keeps brokers in the Service without etcd.

## Changed

- A view that starts at the latest gets the earlier messages that overwrite an open transaction's keys.
- A schema that was uploaded before its feed may get a higher number when the feed is created. Peeks count no aborted messages.
- After an accepted loss, added partitions get their topic's subscriptions again, and a replaced feed stays deleted. Brokers read a quiet shard's newest generations back from the bucket, and replace a pack that is damaged or not served.
- If a resend of Go's, or of an old Java or C++ client's, has expired unseen, all its producer's pending sends fail as at a full backlog. Over HTTP, a token under a key that the provider has not published gets 503, not 401.
- A device with a filter at QoS 2 is sent 512 releases after its topic's deletion, a restore or an accepted loss, and no message until it has answered them. rumqttc never does: have it subscribe at QoS 1. A retained message waits for an open transaction that may have its name.
- After a cold start on copies of the storage directories, brokers serve only once their bucket has answered.
- One broker's wrong clock no longer deletes restore points, or dates them early.
- Limits and devices' Message Expiry Intervals drop nothing at a broker whose clock is over 10 s ahead of most nodes', or that has not reached half of the other nodes' HTTP ports since it started. It logs an error.
- A backlog limit that evicts goes by the fewest bytes that can be unacked, so it may act late: by a ledger, or in a feed or among chunks by about a fifth or 48 KiB.
- A cluster whose storage nodes all start at new addresses, or on copies of their directories, counts as a copy, and [deletes nothing from its bucket](../docs/operate/bucket.md) until you allow it. An upgrade that needs etcd 3.4 refuses to begin without it.
- A storage node that returns after `cluster skip-absent` gives a restored etcd the topics, schemas, policies and rights that only it knew.
- A subscription that starts at the latest, or seeks there, gets each transaction whole or not at all. A skip counts a compacted table's rows. A reset waits up to 1.2 s for consumers' gathered acks. An accepted loss of state keeps the aborts that it can read. After the upgrade, subscriptions read their delayed messages once more.
- New partitions inherit a subscription that most of the old ones have, or that this build has deleted from the first but not from all. Clients with a schema can reconnect while etcd has no quorum.
- The resend of a message that has expired unseen during an outage now fails; Python reports `ChecksumError`. Under deduplication, Python loses no message to a long batching delay at a reconnection.
- After the loss of a rack, a restart of etcd no longer stops takeovers. While only one rack runs, a new node or a change of racks waits for `cluster skip-absent`.
- `cluster restore` and `cluster hand-over` read the whole archive first, which takes as long as to download it. In a hurry, restore with `--even-if-data-is-lost`, and run `cluster verify --bucket` afterwards.
- A deleted topic's schemas keep their numbers, so a successor with another schema does not begin at version 0. Deleted versions still decode their messages, and count against the quota until their room is needed.
- [Devices are sent](../docs/develop/devices.md#subscribing) chunked, encrypted and large messages, which were dropped. Batches come at QoS 2 too. A retained message no longer overtakes a queue, and joining a share again loses nothing. A kept session's filters outlive their topic's deletion, and apply to its successor from the start.
- A reader at the latest, and a device's further filter, get each transaction whole or not at all.
- A reset of a partitioned topic that one partition refuses moves none. It is refused while a broker of an earlier build owns one.
- No schema's number is given out twice, however long ago its topic, its namespace or the schema itself was deleted. So in a namespace that has been made anew, or has reached its quota, new topics do not begin at version 0.
- Reads and repair avoid a storage node that reads slowly. `storage drain` refuses a drain that uneven racks would stop.
- No time to live or backlog limit drops a message of a view while the log has it, and a subscription that an operator creates reaches the table. A dispatch rate no longer parts a message's chunks.
- **[A restored etcd](../docs/operate/rebuild.md#after-a-restore-of-etcd) gets back every confirmed topic, policy, right, schema and deletion** before it answers. So after any cold start of etcd the admin API waits for the roll call, and a broker that starts meanwhile serves no client. A rebuild keeps a hand-over, the cluster's bucket, the disks' copies of what is archived, and shards that were restored from a bucket but never opened. It recognises an old disk.
- Compactions and acks no longer use up [full disks'](../docs/operate/runbooks.md#storagefull) reserves. A cluster that they have stopped comes back once its storage nodes and brokers are upgraded.
- **[Devices](../docs/develop/devices.md) lose nothing to a broker that was paused or cut off**, and a large broadcast no longer stops their publishing. Wills pass backlog limits, but not a revocation. An HTTP repeat is safe across the growths that this build makes. Whatever a device cannot be sent is counted, with the reason `undeliverable`. Earlier builds refuse a shard that has had a device's connection since.
- **[The bucket](../docs/operate/bucket.md) is read back** before the disks let go, so each archived byte is downloaded once. `cluster restore` and `cluster hand-over` refuse a bucket that lacks an object. New keys for the bucket need no restart. With a bucket, `merge_above_generations` is now 256; set 0 for the old default. A restore keeps no ack without what was published before it.
- A new feed no longer changes [its sources' latest schemas](../docs/develop/feeds.md#schemas), and a token for one source cannot set the whole feed's. Deleting an existing feed's schemas by force frees no number, and a deleted feed's stay while it has sources.
- An abort and its nack no longer bring two copies, and aborts no longer make dead letters of a batch's sound messages. Such a redelivery may wait briefly.
- An operator's reset voids the acks that consumers had gathered. Go's plain ack fails if it is not believed. Java's safe settings now have a group time of zero.
- A subscription or reader at the latest begins before the topic's open transactions, and so gets their commits whole.
- An ack no longer takes a message that a transaction holds. The rest of its batch, its key in Key_Shared, and a new Exclusive consumer now wait until that transaction has ended.
- **[Devices connect by MQTT](../docs/develop/devices.md)** 3.1.1 and 5, at a broker's `mqtt` address. Earlier builds refuse a shard that devices have used.
- Devices can also [publish over HTTP](../docs/develop/devices.md#over-http), by Pulsar's REST call.
- Storage nodes write sorted files that all shards share, and still read their old ones. Earlier builds then refuse the directory. [Deleted messages](../docs/concepts/topics.md) can stay on disk beside live ones: `ledgerline_storage_dead_bytes` counts them, and `ledgerline_storage_generation_syncs_total` is gone.
- Busy brokers send in step by the wall clock, so that storage nodes sync less often. A storage node stays within a `memory_bytes` as small as 120 MB.
- When disks or a link cannot carry the load, brokers read publishes only as fast as they can be stored. A seat that lags by over a second misses entries, and fetches them after the next roll. The alert `CopiesLeftOut` tells of that.
- **[Topics can be compacted](../docs/develop/consuming.md#compaction)**, so that a `TableView` reads one message for each key. Earlier builds refuse a shard in which anybody has read compacted.
- **[A lost etcd can be rebuilt](../docs/operate/rebuild.md)** from the storage nodes. Creating a topic, or changing a policy, right or schema, therefore waits until two storage nodes have saved that.
- **[One address](../docs/operate/install.md#one-address) is enough:** a broker may have a `door`, `standalone` works through a forwarded port, and `advertise` takes a port. `deploy/haproxy.cfg` now needs doors; an earlier copy keeps working.
- **[The bucket is also a backup](../docs/operate/bucket.md#restoring).** `cluster restore` loses five minutes at most, and after `cluster hand-over` nothing.
- **[Old messages can go to an S3 bucket](../docs/operate/bucket.md)**, and the disks then keep and repair only what is recent. Earlier builds then refuse the metadata.
- **Old generations can be merged**, so that long retention costs etcd and brokers nothing: set `merge_above_generations = 16`. Earlier builds then refuse the metadata.
- **A silent broker is replaced after 0.7 s**, where it was 2 s. On a jittery network, raise `failover_millis`.
- Work leaves a disk or [a broker](../docs/operate/monitor.md#a-broker-stands-aside) that is much slower than its peers. `slow_storage_millis` no longer decides that.
- A broker's busy thread takes a core of its own while no other program competes for it. `make bench` prints the ratios to the floor, and `bench` can `--move-hot-topics`.
- `make` optimises by a recorded profile, which a plain `cargo build --release` does not.
- A subscription that catches up gives way to publishes sooner, and still reads at twice its topic's rate. `bench` can make a consumer `hang`.
- A Key_Shared consumer that had hung catches up without holding the other keys up.
- A move or an unload no longer waits 4 s for a Java consumer that acks individually. An unload leaves a Go producer attached if it shares its connection.
- A publish under a time to live is as fast as any other. The limit counts from when the message was written, also if it is set after a crash.
- TLS handshakes no longer hold up a broker's messages. New keys are on P-256, a client gets the key exchange that it prefers, and sessions are not resumed. Keys on P-384 still work, but make a fleet's return slower: delete the host's `node.pem` in the vault, run `security init` again, and copy both files.
- Listing a namespace no longer takes quadratic time. `connections_max` is 500,000 by default.
- Repair copies up to 64 MiB/s, where it was 56. `cluster init --hosts` opens the brokers' doors.
- Certificates from `security init` last a year; run `security renew` before then. Those that exist never expire.
- Under an authority that `security init` did not make, a caller is a node only if its certificate shares [a name](../docs/operate/secure.md#certificates) with this node's.
- A host in `advertise`, `--hosts` or a URL is checked, and one that nobody could call is refused.
- Without credentials, a browser reaches a node under a private name such as `pulsar.internal` only if that is in `allowed_hosts`.
- The default etcd is 3.6, which `make` builds with Go, and the upgrade moves to it. 3.4 still works. Members defragment themselves, and `MetadataLarge` watches `ledgerline_meta_database_used_bytes`.
- The schema check refuses changes that gave consumers wrong values: within a union, of a logical type, of a Protobuf field, or of a key-value encoding. Versions that are stored keep working. To force such a change, set the namespace's rule to `ALWAYS_COMPATIBLE`.
- `ETCD_` variables are not passed to etcd, except `ETCD_ENABLE_GRPC_GATEWAY` and `ETCD_UNSUPPORTED_ARCH`.
- After a broker's crash, a Java consumer that may ack cumulatively is held back for 4 s, so that it skips no message. `namespaces set --skip-protection false` turns that off.
- A backlog limit and `backlogSize` count the same bytes: those that are unacked. An operator's rewind that a limit would undo is refused; raise that first, or use a reader.
- With three racks or more, a storage node that names none gets no seats, `cluster init` refuses seats that cannot be spread, and `storage drain` asks before it leaves two racks.
- Repair waits 30 times `repair_after_seconds` for a whole rack, and leaves a tenth of each disk to publishes.
- New messages' entry numbers rise in steps of four, so that readers repeat no batch when they reconnect. Stored IDs are unchanged. Count a backlog by the statistics, not by subtracting IDs.

## Added

- [A single certificate can be revoked](../docs/operate/secure.md#certificates). A revocation list that already stands in `authority.pem` now counts.
- A promotion takes the newest restore point after it has read the archive. Full disks give up what the bucket has. Marks of expiry in a bucket have new names.
- A publish over HTTP waits for its own topic's rate, and for no other's.
- **[Transactions](../docs/develop/transactions.md)** for Java and Go. For them, brokers must reach each other's ports for clients.
- **[Feeds](../docs/develop/feeds.md):** one subscription reads all topics with a prefix, however many they are.
- `bench` takes `--feed`, `--schema` and `--socket-each`, and reports how long clients were without a broker.
- The policy `isAllowAutoUpdateSchema`.
- The metrics `ledgerline_broker_flat_*` count the publishes, deliveries and acks that take the short way through a broker.
- `make dist` builds a Debian package with etcd. There is a Dockerfile, a Helm chart for three zones, and an example in Java, Python and Go.
- `ledgerline context` saves how to reach a cluster. `--dir` works for `produce`, `consume` and `bench`, and finds a secured cluster's credentials. `cluster status` and `retention get` have `--json`.
- Tokens of an OpenID Connect provider, with rules from claims to rights.
- Pulsar's permissions and a tenant's `adminRoles` are enforced with security. Those that were set without it stay inert.
- Refused logins are counted and logged, and each change by an operator leaves an audit line.
- Brokers take a `rack`. They then read from their own, and a lost rack's shards go straight to the others. The `cross_rack` metrics count the bytes between racks.
- Nodes take up renewed certificates while they run, and can show clients a company's certificate. Metrics and alerts report expiries.
- A right can name a topic, a prefix or a tenant. Token keys may be RSA, P-256 or P-384.
- Metrics of each subscription name's backlog in messages, bytes and seconds, Pulsar's own series, and the alerts `SubscriptionBehind` and `MessagesDropped`.
- The console shows services' lag, the hottest producers, decoded messages, whether a zone could be lost, and when repair ends. It searches topics.
- Pulsar's limits on producers, consumers and subscriptions, its publish and dispatch rates, and `schemaValidationEnforced`, for namespaces and topics.
- A topic's other policies read as unset, its properties can be changed, and `pulsar-admin clusters list` works. Standalone calls its cluster `standalone`. There is an OpenAPI description.
- The admin API examines messages, and shows compressed ones.
- Dropped messages are counted by subscription and reason, in the stats, the log and `ledgerline_subscription_dropped_messages_total`.

## Fixed

- A new subscription at a feed's latest no longer gets a message that had its receipt before.
- Drains that are begun together no longer leave too few nodes in service, and a restore of etcd no longer undoes a drain. A drain cannot be begun or cancelled during a roll call.
- The sequence IDs of a transaction that ran before Pulsar's deduplication was turned on no longer make later messages count as duplicates. Those that an earlier build has counted stay counted.
- A compaction that is interrupted, or finds the disks full, gives its room back, and a stuck view keeps no later table. A topic that is compacted again now counts as three towards its shard's limit on topics, and as one more for each old table that is still read.
- A file whose damage has been mended gives its space back like any other.
- A storage node keeps room beyond `reserve_bytes` for its shards' lists of generations, which could use up a full disk's reserve.
- Acks on full disks no longer use up the reserve while the bucket is down.
- A draining storage node gets no new seats even while the others are away, so one that is drained holds nothing. To write to it again, cancel its drain.
- Compressed batches that a limit drops are counted rightly. Repair no longer uses up a nearly full node's reserve, and several compactions at once no longer fill the disks for good.
- A broker that ends because a thread has hung logs that thread's stack.
- A reset to an ID that the topic never gave out no longer drops the backlog, and `feeds delete` spares an old topic whose name ends in `*`.
- A right on `orders` no longer opens `orders-partition-20270109`, and a right on one partition publishes to it over HTTP. A provider's logout token is refused.
- A reset into a batch never skips its rest. `topics retention` sets only the limit that it names, and `--hold` outlasts `--backlog none`. A partition with a subscription cannot be deleted alone. A tenant's limits go with it, and `retention set` is refused after a hand-over.
- A broker that restarts while the OpenID provider is away still takes its tokens.
- A batch of over 45,000 messages that nearly fills the size limit is refused, since consumers could not be sent it again once it was partly acked.
- A command with a bad token, certificate or port says so at once, and one that waits says what for.
- A Key_Shared consumer that hangs no longer stops the other consumers' keys.
- On a topic that has grown, a new subscription at the latest no longer starts where a deleted namesake did.
- A quiet topic's messages go soon after their retention has ended, and not up to an hour later.
- Retention no longer takes the first chunks of a topic's last message, for which readers then waited.
- Repair keeps its rate under load and on slow disks.
- A storage node that runs through a restore of etcd keeps its spare copies. `/caught-up` no longer answers early beside a displaced process, or never when a generation's holders are all forgotten.
- A stray file no longer keeps a retired token key valid, and a token is refused before its `nbf`. Tokens may have the audience `ledgerline`.
- Files with a byte-order mark, CRLF or in UTF-16 are read like any other.
- A busy client with TLS 1.2 is no longer disconnected after 16 million records.
- An etcd member no longer sets its data aside when etcd fails for another reason, and names a release that cannot run on its data.
- A restored etcd no longer answers in a Raft term that was vouched for.
- A valid schema with many event types is no longer refused as too intricate.
- `ledgerline consume` leaves an encrypted message unacked, reads compressed ones, and shows each batched message's own key.
- A flipped bit in any of etcd's records is noticed, and the record is read from another member.
- An ID that went through Java's `MessageIdUtils` can be acked, and a reader resumes after it.
- With three racks, no receipt rests on one, and losing one stops no recovery. Repair spreads existing data again; `cluster verify` and the alerts `CopiesInTooFewRacks` and `RacksMissing` report it.
- A rewind that would close a Go consumer for good is refused, and names the consumer.
- A Java consumer that acks seldom is no longer evicted 10 s after it reconnects, but after two minutes.
- A pulsar-rs reader with a chosen ID and names no longer inherits a closed reader's place. It now reads again from its start when it reconnects, as on Pulsar.
- Pulsar's deduplication no longer stores a Python producer's repeat of its only new message.
- A repeated growth no longer brings back a subscription that was deleted in between.
- A topic named `partitioned` can be created and deleted. A reader of pulsar-rs keeps its place if its topic's next owner freezes.

## Earlier, in `dafac1f`

- **The stored formats are version 2.** Data of the first version is refused by name, and left untouched.
- The tables `tuning`, `limits`, `admin`, `catalogue`, `pacing` and `reconcile` are gone. [A few plain keys](../docs/reference/settings.md) replace them.
- After a cold start of etcd, no shard opens until all storage nodes but one have answered a roll call.
- A send is dropped only if the same bytes are stored. Pulsar's rule by sequence ID applies only where a policy asks for it.
- Go's client before 0.17 may not publish.
- Nodes refuse other sites' web pages, and without credentials unknown host names; see `allowed_hosts`.
- Namespaces have [limits and quotas](../docs/reference/limits.md).

[Another record](changes-up-to-dafac1f.md) has the full list of those.

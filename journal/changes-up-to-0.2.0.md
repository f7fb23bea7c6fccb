# The changes from release 0.1.0 to release 0.2.0

**This is a record** of each change that a user could notice, roughly with the newest first. [The changelog](../CHANGELOG.md) has the main ones, and [Upgrading](../docs/operate/upgrade.md#from-010) has those that need a step.

- **A topic that is created while its feed is being declared keeps its schemas right.** The feed could deliver its messages under the wrong schema.
- **A cluster that has forgotten all but one of its storage nodes reports no change as done** until another has joined. It used to call one copy enough.
- **`cluster restore --dir` and `cluster promote --dir` leave nodes alone that you have started by hand.**
- **Brokers read the PROXY protocol from the addresses in their new setting `proxies`**, and then show [a client's own address](../docs/operate/install.md#clients-addresses-behind-a-proxy) behind a load balancer or a relaying gateway.
- **Retiring a token key no longer cuts off Pulsar's clients that have a new token.** The broker asks for it first, so a connection that does not answer lasts up to 3 s longer than before.
- **The admin API [truncates a topic](../docs/reference/admin.md#truncation) whose retention is 0**, and refuses for any other.
- **`ledgerline migrate` moves a namespace in from Apache Pulsar, or back to it**, with its schemas, its policies and every subscription's exact acks. Applications stop only for the last step. See [moving in](../docs/operate/migrate.md).
- **With a `far_rack` in a second region, `ledgerline cluster promote` goes on after the loss of the first** with 3 s lost at most, once the cluster is finalized. Take the new `deploy/alerts.yml` for its alert. See [Two regions](../docs/operate/regions.md#two-regions).
- **A cluster can span three regions.** With the new setting `home`, shards stay beside their clients, and a publish crosses between regions once. See [Outliving the loss of a region](../docs/operate/regions.md).
- **The admin API finds a message's ID by its time, gives the size of what follows an ID, and expires a subscription up to an ID**, as Java's admin client asks. The last two need a finalized cluster.
- **Unchanged clients of Kafka read and write the same topics**, at the brokers' usual ports, once the cluster is finalized. They have idempotent producers, consumer groups and the admin calls for topics and for deleting records, but no transactions. See [Kafka's clients](../docs/develop/kafka.md), and [moving in from Kafka](../docs/operate/from-kafka.md).
- **A busy cluster writes to only as many storage nodes as its load needs**, once it is finalized, which about halves their processor time on steady machines. The nodes [take turns by the hour](../docs/operate/install.md), so one that takes no writes for a while is not broken. Set `storage_node_bytes_per_second=0` to write to all of them, as before.
- **Repair reads its sources' disks in order**, once the cluster is finalized. With many topics it used to read a few kilobytes at a time.
- **Large batches are written to each disk once, and not twice**, once the cluster is finalized. That holds while a storage node takes over 6 MB/s, nearly all of it in batches or messages of 16 KiB or more. Its journal may then take 128 MiB more than `journal_bytes`, if the disk has that to spare.
- **Brokers read back the whole archive every 30 days, and a restore or a hand-over no longer does.** Those read 2 GiB, and report the date of [the scrub](../docs/operate/bucket.md#the-scrub) for the rest. `cluster restore --read-everything` does as before. If your store charges for downloads, review `bucket_scrub_seconds`. `deploy/alerts.yml` has two new alerts.
- **A quiet cluster makes about a seventeenth as many uploads to its bucket**, once it is finalized. Its restore points are also seconds old, and not minutes.
- **With a bucket, a long history no longer fills etcd and the brokers.** Shards of many topics merge their archived generations within minutes, so more of those expire together. A versioned bucket may expire its old versions. Feeds that are behind take turns at the bucket, instead of fetching it many times over.
- **Millions of new topics can attach at once.** They used to stall at about half a million, and each now costs etcd a third as much. Once the cluster is finalized, a large namespace is deleted by shard, about a hundred times as fast.
- **Large clusters load etcd far less.** A storage node's join is witnessed by a few nodes instead of all, a node that restarts goes on with its copy of the catalogue, and brokers keep their connections to storage nodes while etcd is away. `cluster init` gives a new cluster of over 170 broker threads more than 1,024 shards.
- **The balancer takes shards off a broker whose work waits**, where it used to take a starved one for idle and give it more. After `cluster finalize`, a planned move also stalls Java's ordered consumers only until they have acked.
- **Backlogs are read faster beside publishes, and consumers get more of what is published in an overload.** `backlog_bytes_per_second` no longer has a default. A backlog that is read from disk can now [slow the publishes beside it](../docs/reference/known-issues.md#stalls-when-a-machine-fails) more than before, so set that limit if their latency matters most.
- **A client whose connection breaks twice in a row is no longer told that its own dead attach is in its way.** Go's consumer closed for good on that answer.
- **Dozens of brokers can create a fleet's topics at once.** They take turns at a namespace's quota, and in three racks six storage nodes copy the catalogue instead of fifteen.
- **The balancer no longer plans moves to a broker that has just died.** In a large cluster, that stalled Java's ordered consumers of other brokers for four seconds.
- **A slow consumer that falls up to 15 seconds behind is still served from the broker's memory**, while its topic goes on delivering and half of that cache is free. It used to read from storage after one or two seconds, which slowed it further.
- **A door accepts a broker's URL with its scheme**, which is how ClickHouse's `Pulsar` engine names a broker.
- **The door of a broker that is cut off still gives schemas**, so Java's consumers with `AUTO_CONSUME` can subscribe meanwhile.
- **`ledgerline subscriptions consumers TOPIC` and the console show which consumer is stuck**, with its address, subject and last ack. Statistics have Pulsar's `address`, `appId`, `connectedSince` and `lastAckedTimestamp`. This needs `cluster finalize`.
- **`ledgerline produce` and `consume` take partitioned topics, and `consume` takes feeds.** `consume` also [reads a range of times or IDs, and prints JSON](../docs/develop/analysis.md) that is decoded by the schema.
- **`ledgerline retention set` and `get` need only a broker's URL and a token.** `feeds create` and `namespaces set` create a namespace that is missing, and say so. A drain reports its bytes and minutes.
- **The console names every member, broker and gateway that is down**, and is green only while all answer. It shows each node's build, the level, and each disk's free bytes and time left. After you remove a broker for good, run `ledgerline cluster retire NAME`.
- **`ledgerline cluster status` works with only a broker's URL**, and with `--wait` it paces a rolling restart. It and `cluster up` now know which storage nodes are forgotten.
- **The Helm chart restarts its pods by itself after a change**, [one at a time](../docs/operate/upgrade.md#on-kubernetes). Set `roll.enabled=false` to go on deleting them yourself.
- **A feed's backlog is fetched from the bucket about once**, where it was fetched 50 times over and more. This holds for what is uploaded after `cluster finalize`.
- **The default quota of a namespace is 3 million topics**, a topic can retain the statuses of tens of thousands of devices, and known devices can still publish when new ones have filled their namespace.
- **A new kind of node, the [gateway](../docs/operate/install.md#gateways), frees default clients from a broker that has died silently** in about 1.3 s instead of a minute, for Pulsar, MQTT and HTTP. `cluster init --hosts` gives a new cluster gateways, and names them in its service URL; pass `--gateways 0` to do without. The chart has them under the Service `RELEASE-gateway`, whose name needs the certificate to be made again, and its brokers now serve MQTT. A gateway serves only brokers of this release.
- **Declaring a feed waits for the storage nodes at each step.** If etcd was lost during a declaration, the feed could later deliver a message under another schema.
- **Devices and web pages can speak MQTT over WebSocket**, on the port for MQTT. List your pages in `mqtt_origins`.
- **A member whose certificate is revoked is removed from etcd** by the others, and rejoins once its host has a new one.
- **HTTP requests that publish side by side to one topic share producers**, which makes each several times cheaper. Such a topic can be deleted without force only a tenth of a second after the last.
- **New storage nodes take their full share of the writes within a minute**, because every shard rolls once after they have joined.
- **A producer is remembered for a week**, so a vehicle that has been out of reach for days still has its resends stored once. If memory is short, that shortens to the six hours of `deduplication_seconds`.
- **Turning Pulsar's deduplication on waits until every owner has heard**, and fails if one has not, or if the takeover from such an owner is incomplete. Turning it off no longer stores resends twice.
- **Repair no longer waits for its slowest node, and leaves the last tenth of every disk to publishes.** A node that has finished its share of a repair takes over part of another's. A missing third copy now waits while the only nodes that could take it have less than a tenth of their room left, so add room when `StorageFilling` fires.
- **A crowd of MQTT devices comes online steadily**, the oldest call first, and each device takes less memory and less CPU. A call that has waited 20 s behind others is refused as busy. After `cluster finalize`, a device whose publish waits its turn stays connected for five minutes instead of 30 s.
- **A silent or slow storage node no longer stalls publishes while two copies are prompt.** A lane goes at the pace of its ack quorum, unless storage as a whole is overloaded. It seats no node that is silent, and a rack that is far away no longer counts as slow. Shards roll a few at a time, so a storage node's death or restart stalls each only for its own roll. The new metrics `ledgerline_broker_missed_copies_total` and `ledgerline_broker_shards_with_holes` show the third copies that repair has yet to make.
- **A fleet's sessions hold up other clients for much less time** when they are saved, or when a broker comes or goes.
- **An MQTT session may use any number of topics in turn.** The limit of 64 now counts only those in use at once, after `cluster finalize`.
- **`ledgerline bench --mqtt` plays a fleet of MQTT devices**, each with a socket and a topic, and checks every message.
- **Consumers with a schema no longer need etcd.** While it had no quorum, Python could read a wrong value and Java threw. Every broker now keeps a copy of all schemas in memory.
- **Go's client 0.22 works.** Under release 0.1.0 its ordered consumers stalled for 20 s at every move of a topic, and it could never ack an aborted message whose neighbour in a batch had been committed.
- **A device's packet IDs no longer hide or double messages at QoS 2 after a restore or a rollback of the disks.** An MQTT message also carries the subscription identifier of every filter that it matches, and a share heeds each member's Receive Maximum. A will that cannot be stored no longer locks its device out.
- **A message whose broker fails within about 80 ms of confirming it starts its time to live at the takeover.** In return, a resend after a long outage always gets its receipt, and is stored once.

# Changes and fixes between `89e4350` and `dafac1f`

**A record.** [The changelog](../CHANGELOG.md) keeps what a user must still know, and [bugs/](bugs) has each fix's story.

## Changed

- **Six formats have grown since `e6206ed`, under the same draft version.** Its data opens as it is, and its message IDs keep their meaning. There is no way back: it cannot read
  a shard that this build has served. Upgrade the storage nodes first, and then the members and the brokers.
  - While the brokers are of both builds, an older one that meets such a shard passes it on and stays unready. [Go on with the upgrade](../docs/operate/upgrade.md).
  - An older broker saves no reader's place, so at a reader's last move away from one, the faults of readers that are mended below can show once more.
  - Under Pulsar's deduplication, a name whose last entry is a batch of Go's or Python's from before the upgrade can keep that batch's first ID as its highest, so a repeat of the others is stored.
  - `state-ledger` has new records for readers' places, unfinished chunked messages, clients' own counting, limits, deletions under way and the origins of IDs.
  - `metadata` has new keys for checksums, deletions, growths, skips, unconfirmed limits, empty seats and disks' ages. A record without a checksum is read as before, and is given one soon after a broker starts.
  - In `metadata`, a new plain topic whose name looks like a partition's gets a schema index of its own. One from before the upgrade goes on sharing its namesake's schemas.
  - `storage-protocol` answers a fence, and copies a tail, in parts. A new broker cannot take a shard over from older storage nodes.
  - `data-directory` gains two files and `member-directory` one, which are written when they are missing. `node-api` has new requests, which an older node refuses.
  - A stored message can have one more field in its metadata, which clients pass over: if its producer is pulsar-rs under a chosen name, or shares its name with another token's subject. Older messages have none.
  - A chunked message that is unfinished when its topic leaves an older broker has its last chunk refused, so its send fails.
- **Some clients are sent what Pulsar's brokers never send.** A Go consumer that has sought to an ID gets empty batches with the ID -1:-1, which its client passes over. A shared producer of Python, C++ or
  Node.js is given the topic epoch 0, and under Pulsar's deduplication a returning one may be told a negative last sequence ID. [The clients' page](../docs/develop/clients.md) has the details.
- The installation guide recommends HAProxy before the brokers, with `deploy/haproxy.cfg`. It frees clients from a broker whose machine has died. Go's client and pulsar-rs should be given its port 7099.
- A consumer that is seconds behind, as after a takeover, no longer waits for the backlogs of services in its namespace that are minutes behind.
- **The `tuning`, `limits`, `admin`, `catalogue`, `pacing` and `reconcile` tables are gone.** [A few plain keys](../docs/reference/settings.md) replace them, and every
  size follows from a node's `memory_bytes`. A node refuses a key that it no longer has.
- The default quota for schemas grows with a namespace's topics, and brokers that race may pass a quota a little.
- **After a cold start of etcd, no shard is opened until all storage nodes but one have answered a roll call.** `cluster skip-absent` goes on
  without the others. This finds a restore of etcd before it does harm, and rolls and takeovers no longer wait for a majority of the storage nodes.
- **The stored formats are now version 2.** Data of the first version is refused by name and left untouched; there is no migration.
- **A send is dropped only if the same bytes are already stored** under its producer's name. Pulsar's rule by sequence number applies
  only where a namespace or a topic asks for it. Brokers now ping producers, to learn which receipts they have read. A producer's name belongs
  to the subject of its token.
- A time to live counts from when a message was stored, and not from the producer's clock.
- The admin API and the binary protocol refuse, by name, what they know that they would not honour. They accept hints and what is true
  anyway, and pass over unknown fields. Grants without security and a new topic's properties read back. A policy that is unset reads as unset.
- Nodes refuse other sites' web pages, and without credentials also unknown public host names; see `allowed_hosts`. Containers' and
  Kubernetes services' names pass. etcd's JSON gateway is off.
- `storage forget` looks at the other copies first, and needs `--even-if-data-is-lost` if there may be none. `retention set` and
  `topics retention` keep the limits that are not given.

## Fixed

- A storage node that lost its disk just as it finished a repair could answer 200 at `/caught-up` while a generation counted on the lost disk.
- A Go reader or consumer that sought twice in quick succession could skip the entry of its first seek. It now gets its first message 150 ms later after a seek, or after a seek to an ID if it is durable.
- After a storage node had lost its disk, a shard's owner went on asking that node first for old entries, so a backlog was read more slowly even after repair.
- A reader of pulsar-rs got its queue again if its client was 200 ms late as its broker stopped. A stop now waits up to 10 s for such a reader.
- A durable Java consumer of several partitions that had sought to a topic's end could drop new messages, if a snapshot and a move followed while its other seeks were unanswered.
- An inclusive reader of Java 2.7 or 2.8 got messages again when it reconnected, and a reader of any release before 3.0 with a queue of one got nothing after its start. Before 2.10 both remain if its subscription's name is not plainly drawn.
- A Go reader that sought to a time and then to an ID got earlier messages first, if it called `HasNext`. It still can in the middle of a topic's last batch. `node-api` has two more optional fields for this.
- A producer that kept asking for its name for six hours, while another held it, could have its resends stored twice. It still can if memory is short.
- Under Pulsar's deduplication, a Python application that repeats its messages could lose one, or have one stored twice, if its broker died just after dropping the first repeat.
- Under a time to live, a producer that repeats sequence IDs could get receipts behind one that had been withheld, if storage stalled for longer than `producer_memory_seconds`.
- A producer that repeats sequence IDs could get such receipts too when its topic was deleted, if that had more than 16 producer names.
- A Go producer that repeated its attach twice, with a stall of five seconds in between, could have a message stored twice, or lose one that had the very bytes of the one before.
- After Go's client had repeated an attach, a message with the very bytes of the resend before it could be left without a receipt.
- Java's reader of several topics or partitions lost messages if one partition's seek took over 750 ms longer than another's. It is now sent nothing until all are answered. A durable consumer gets such messages again, unless it acks cumulatively.
- Go could still be told a topic's old number of partitions just after a growth, or by a broker that was cut off from etcd together with its storage nodes. A growth now waits for them as a change of a limit does, and `metadata` has the new key `live/growing/`.
- Go could be told the old number of partitions of a topic that was deleted and made anew, or by a deposed broker that was cut off from etcd with its former seats. The deletion of a partitioned topic now waits as a growth does.
- The deletion of a namespace, or of a topic with limits of its own, could hide a restore of etcd that had brought a lifted limit back. It is now refused in the moment after an election in etcd.
- After an accepted loss of a shard's state, a new topic's messages could come back under the name of a deleted one.
- A deposed broker that reached only the HTTP ports of its former seats went on telling Go a topic's old number of partitions. A seat now refuses its word on the limits once it has been fenced.
- If etcd was lost when a broker had heard of a changed limit or a growth and its storage nodes had not, its subscriptions waited at an expired message, and a producer that repeated an ID reconnected again and again.
- After an accepted loss of a shard's state, a topic could be given another topic's messages, if a broker had died while it created them.
- A Go consumer that had sought to an ID could lose a message when it reconnected, if its queue scales by itself and its client had been short of memory. One with a fixed queue of one, or with none, now waits up to 10 ms for each entry.
- A Go consumer that had sought to an ID got nothing more after a nack, if its queue scales by itself and had shrunk.
- A broker with tens of thousands of subscriptions to catch up could all but stop delivering, for minutes, because it asked the storage nodes for the same entries again and again.
- A Go reader could skip messages if a connection that its client had closed filled its queue again while it reconnected. It still can if its application takes one of those at once.
- Java's and Python's subscribe to a pattern raised an error if its broker had lost etcd. It now waits for up to 20 s.
- A Go consumer of a release before 0.20 got nothing more if it was sent away just after its subscribe was answered, or while it stood still. Such a close is now repeated, which its client may log as a warning.
- A Python reader that had sought to a time and read everything could be told that a message was available as it reconnected.
- A Go reader that called `HasNext` after a seek to a time could first get the batch before that time.
- A consumer of Go, Python, C++ or Node.js that had acked all of a terminated topic made its client drop its whole connection, again and again.
- A Go consumer that got many batches of which a part was acked was sent more than its queue holds. That blocked its connection, so acks with receipts timed out.
- Under Pulsar's deduplication, a Python application that repeated its messages from the sequence ID 0 after a restart lost a new one for each such run.
- Under Pulsar's deduplication, a chunk of Go's client was stored twice if twins with a used sequence ID followed it after a repeated attach.
- A new partition could store a repeat if only its topic's own policy asked for Pulsar's deduplication.
- Under Pulsar's deduplication, the C++ and Python clients before 3.0 lost messages if they reconnected before their first receipt.
- A send of Go's client never completed if it was in the open batch when its producer was fenced, or its topic terminated or deleted.
- A starved Java producer that was sent away just after its attach could have messages stored twice and out of order, or lose one under Pulsar's deduplication.
  One whose sequence IDs do not rise, or whose sends have timed out while it was away, may now reconnect twice where it did once. An exclusive one keeps its topic meanwhile, for up to eight seconds.
- A chunk of Go's client was stored twice if its producer, after a repeated attach, was paused in mid-message and went on to send twins.
- A reader of the latest that had had no message skipped some if a subscribe that it had given up arrived after a later one.
- A reader of pulsar-rs skipped messages if it gave its connection up just as its topic moved.
- One damaged byte in the file `metadata` could keep `standalone` from starting. It now keeps `metadata.copy` too, in the same format, and mends either from the other when it starts.
- A lifted limit could drop messages for three more seconds, if a shard had just rolled away from seats that were cut off from etcd together with its owner.
- A read of the limits could show a lift up to three seconds before a broker that was cut off from etcd stopped applying the old one.
- A reader of pulsar-rs got its queue again if its topic's next owner died during a move.
- On a slow disk, repair still pulls first what has the fewest copies, and starts on that without waiting for pulls that are under way.
- A plain topic such as `log-partition-20270105` was called missing once `log` was partitioned. A new one no longer shares the schemas of `log`, and an old one keeps them when `log` is deleted.
- A new partition could follow its namespace's deduplication for a moment, although its topic was exempt.
- A limit whose lift had failed could read as lifted while it still dropped messages. Such a read now fails until the lift has reached the storage nodes.
- **A restore of etcd turned Pulsar's deduplication back on, which then dropped messages.** It now waits for `retention confirm` with the other limits, and holds up a producer that repeats an ID until then.
- A limit that a stock admin library had asked for, and that a proxy had held up, came into force after it had been lifted. Such a request now follows a redirect first, as a deletion does.
- In a namespace that was out of memory, a reader that reconnected could lose its place, and then skip messages. So could one whose topic 10,000 others had left. No place is now given up for want of room, and new readers wait instead.
- `cluster accept-loss` could not give up a generation of over some 75,000 topics. etcd now takes requests of up to 8 MiB.
- **Pulsar's deduplication went on dropping messages after it had been turned off**, at a broker that had not heard of that. It now counts as a limit: the request waits for the brokers and
  two storage nodes, and a broker that cannot confirm the policy has a producer that repeats an ID reconnect.
- A request that had waited for etcd could set a limit, or bring a deleted topic back, after its caller had hung up.
- A broker that had not heard of a shard's first use said that its topics had no subscriptions. A question other than for statistics now opens an unused shard.
- Java's consumer or reader of several partitions lost messages if one partition's seek took 100 ms longer than another's. It now gets its first message 750 ms after a seek, also if a partition moves or is unloaded just then.
- A Java consumer that sought while messages were arriving missed some, or got one from before the seek. Its seek now waits until 200 ms after the last delivery.
- Java's Shared and Key_Shared consumers without durability did not get back what they nacked across a reconnection, and a key could stall after one.
- Java's Exclusive and Failover consumers without durability did not get back what they nacked across a reconnection. The retention now waits two minutes for such a nack.
- Java consumers that shared a subscription without durability lost what the slower ones had queued when they reconnected.
- A reader of pulsar-rs with a backlog lost its place when its broker was stopped, and skipped or repeated messages.
- A starved Go consumer could skip a message as it reconnected, if it acted late on the first of its two subscribes. One without a queue may now get its first message after a reconnection a second later.
- A Go consumer that had sought to an ID lost a message whenever it reconnected with a backlog. **It now gets one entry for each round trip**, cannot seek to a time before that ID, and is closed with an error if another takes its subscription back there.
  That holds for a queue that scales by itself too. With a queue of over 131,072, such a seek is refused.
- A Go reader or a consumer that is not durable keeps its order when it subscribes twice with several connections. Two Go readers with the same names no longer share a place.
- Go's `Unsubscribe` was sometimes refused right after a seek.
- A busy broker took half a minute to load tens of thousands of topics that it had inherited.
- A takeover could decompress hundreds of megabytes of batches in one turn, and so hold up the other topics of its thread.
- On slow disks, a small `roll_bytes` had the same messages written again and again, and the journal waited behind other threads' syncs of the directory.
- A Go reader that had taken only the message at its start got it again at each reconnection.
- The shipped proxy has a port that leads to any live broker, for pulsar-rs. Long lists of topics no longer pile up before a broker's slow thread.
- A producer whose sequence IDs repeat still got late receipts if it had been sent away meanwhile, or its topic was deleted.
- A producer of pulsar-rs with a chosen name had its resends stored twice, and under Pulsar's deduplication could lose a new run's equal messages. Its entries now carry a token in their metadata.
- A replicator that was away for ten minutes between two chunks lost that message under a short retention. It is now waited for a week.
- Two producers with one name, on an old or unknown client, could mix the chunks of two messages.
- Fewer messages with the very same bytes as the one before them are lost after Go's client has repeated an attach.
- Go could still take an earlier chunk's receipt for the last one's, in a message of over 1,024 chunks, during a pause, or after it had repeated its attach.
- Under Pulsar's deduplication, a new Python producer whose first sends or receipts were held up until they timed out could lose messages at its next reconnection.
- Under Pulsar's deduplication, the first send of Go's that was ever overtaken was dropped if over a thousand more waited with it.
- An ack from before a seek no longer takes effect if the topic has moved in between.
- A Python or C++ consumer without a queue no longer skips a message if it calls `receive` just as it reconnects.
- A Python or C++ consumer that acks cumulatively no longer loses a compressed message after `message_bytes_max` is lowered. Those clients are never held to less than 64 KiB.
- A copy of a storage disk from just before its node was stopped passed for the current one. A node now records its disk's age as it stops, for which it waits up to two seconds.
- A compressed batch that held fewer messages than it claimed stopped its topic's Java consumers. It is now refused, so brokers decompress each batch once, within bounds that keep a hostile one from stalling its lane.
- Under Pulsar's deduplication, a compressed or encrypted batch of Go's or Python's that began with a repeat was dropped with its new messages, and a restarted producer
  was told only the first ID of its last batch. Brokers now read inside compressed batches, and store those that they cannot read.
- A damaged etcd member that had stopped applying writes was never replaced, once the others had compacted their history.
- While etcd was away, a subscription waited at its first expired message. The storage nodes now tell a broker that the limits are unchanged.
- A subscribe of Python 3.10, or of C++ 4.0.1, timed out if its shard moved meanwhile.
- A planned move or an unload waits up to 4 s for Java's ordered consumers to ack what they were sent, so that a slow client skips nothing. Only their own shards wait, and a clean stop takes that much longer.
- A takeover in an overdrawn namespace could forget a chunked message that had just been finished, and a short retention then took its first chunks.
- A Go consumer keeps its order when it subscribes twice as it reconnects, and no longer goes deaf after an unload. For that, Go's lookups are redirected to the owner once,
  and an ordered consumer that returns is made to subscribe once more.
- A restore of etcd brought back a lifted limit if no shard had saved the lift. A change of a limit now waits until two storage nodes have noted it, for which
  `data-directory` has a new file and `metadata` a new key.
- A deletion, a skip or a seek that a proxy had held up acted on what had come since. Java's and Go's admin libraries, and `ledgerline`, now follow a redirect first.
- A new subscription at `Latest` missed the first messages of new partitions, if its client had counted the partitions before the topic grew. A growth no longer takes a second.
  `state-ledger` has a new record for this, and `node-api` two new requests.
- A deletion without force did not wait for a client that had come, and been sent away, while earlier clients were awaited.
- With millions of remembered producer names, their expiry, a lost shard or a salvage could stall a thread for long enough to lose its shards.
- When all disks were too slow for the load, throughput collapsed, with thousands of rolls and false takeovers. It now levels off. In `storage-protocol`, a node that is behind says so
  with an empty list of answers.
- One damaged byte in its journal stopped `standalone` for good. `ledgerline cluster accept-loss --dir D` now reaches it while it runs.
- After `cluster accept-loss` had given up part of a running shard's state, its next owner lost the acks and the topics' names although the present one still knew them.
  A salvage could also make up a topic's name, or fail for good.
- `standalone` said that it was ready a moment too early on a slow disk, and then refused its first client.
- A Python or C++ consumer lost a compressed message that was over a lowered `message_bytes_max`. With individual acks it now comes again.
- After `cluster accept-loss`, a running broker could take the resend of a lost message for a duplicate, or acknowledge a chunked message whose first
  chunks were lost. The command now waits, for up to ten seconds, until the owners have heard of the loss.
- Slow snapshots of a shard's state could follow one another so closely that every attach timed out.
- A broker refused the first client of a new topic during a roll call, or just after it had joined. That client now waits.
- Brokers that had lost etcd could redirect a lookup in a circle. They now pass it on to one that knows the owner, or hold it.
- A broker that clients could not reach kept its shards, and attracted more. It now [stands aside](../docs/operate/monitor.md#a-broker-stands-aside).
- A broker that was cut off from all the holders of a backlog kept the topic, although another could have delivered it.
- A producer with more resends than a namespace had room to answer at once lost its connection again and again, without a receipt.
- After a write that was cut short at the last byte of a chunk's header, a storage node could lose sight of its copy of the entries that it stored next.
- A takeover could report a stale last sequence ID where two subjects share a producer name. Such entries now carry a mark in their metadata.
  A producer that is refused for hours is no longer forgotten meanwhile, and Go's client no longer locks itself out of a name.
- A producer whose sequence IDs repeat is no longer sent receipts that are a second late, which could complete another send. It reconnects instead.
  Messages with the very same bytes are stored twice rather than lost when a connection breaks among them.
- A message that was acknowledged just before its broker failed outlived its time to live by the length of the outage. Under a time to live, a receipt now waits
  for one more write to storage.
- Message IDs could fall after an accepted loss or very many topics, and a restore that nobody noticed gave IDs out again. IDs after a skip have a new layout, and
  generation numbers leap at a cold start of etcd. Stored messages keep their IDs. A skip for which IDs have no room is refused.
  A shard that has made very many topics numbers further ones in another way, for which `state-ledger` has a new record.
- `ledgerline consume --count` no longer exits with 0 before its acks are saved.
- An accepted loss that took the record of a trim could make a subscription skip messages. The state ledger has a new record by which that is noticed.
- After an accepted loss, the last message ID no longer names a lost message, for which a reader then waited.
- `has_message_available` and the last message ID no longer fail when their topic moves or is unloaded, and a Java table view no longer hangs then. Neither does a seek
  fail during an unload or an announced move. Brokers ask each other a new question for this.
- After `accept-loss`, the resend of a message that was given up is stored by the shard's next owner, and no longer taken for a duplicate.
- A read whose holders are all down raises `ShardStuck`. `cluster init` no longer drops nodes from an existing cluster. `unacked_entries_max = 0` means no limit.
- A consumer of Python, Node or C++ could be subscribed and hear nothing, if a refusal was delayed until it had repeated its subscribe.
- A consumer whose unsubscribe crossed a move of its topic stayed connected, heard nothing, and failed every further unsubscribe.
- An Exclusive or Failover consumer of Java could stay connected and hear nothing after a failover, if a nack fell due just then. A consumer that returns and then
  acks nothing for 15 s is now made to subscribe once more.
- A broker that cannot reach storage, while another can, now hands its shards over and takes none until it can again.
- A storage node whose disk takes 20 s over one sync is no longer ready, and the others repair what it holds.
- A partition between brokers and storage nodes no longer causes false takeovers some seconds after it has healed.
- **A chunked message is one message.** It is acknowledged only if all its chunks are stored, and is delivered whole, to one consumer, once
  its last chunk is. Slow consumers, Key_Shared joins, cumulative acks, nacks and readers that reconnect no longer lose it. The state ledger
  has three new records for this.
- A message above the announced size was acknowledged, and then stopped Java's consumers. It is now refused. Lowering `message_bytes_max` no longer stops the
  consumers of larger messages that are stored already.
- Topic watchers with many groups in their patterns, or schemas with many empty properties, could take a broker beyond `memory_bytes`. A schema may now have 1,024 properties.
- Topic names that were chosen to hash alike stalled every broker that took their shard over, for a minute at a time. Such ids of producers or consumers stalled a thread.
- A caller without a token could block a broker's thread, or a storage node's, with TLS records that carry no data.
- A storage node whose journal has no room still answers a takeover.
- Full storage nodes no longer wedge a cluster. A restart does not store the journal again, a node that runs short of inodes counts as full, and retention frees room in a file that is too large to rewrite.
- `/caught-up` also waits for the seats of a forgotten node, and for those that an earlier build left empty.
- A damaged record of a shard or a generation now stops that shard, and a damaged retention drops nothing. With one etcd member it could delete messages, and two members with the same damage replaced the sound one. `metadata` gains the keys `/ledgerline/checksum/` and `/ledgerline/live/retention-checksum/`.
- A storage node recognises an old copy of its disk. Beside an empty one, such a disk had let a shortened topic be served in silence. `data-directory` gains the file `mark`, and `metadata` the keys `/ledgerline/mark/`.
- With Pulsar's deduplication on, messages that Go's, Python's and pulsar-rs's clients had numbered by themselves were acknowledged and dropped.
  The state ledger has a new record for this.
- Under that policy, a Python producer whose sends had all timed out just before their receipts lost messages after a reconnection. It now goes on with negative sequence IDs.
- Under that policy, releases 3.0 and 3.1 of the C++ and Python clients lost messages after an early reconnection, and those before 3.4.1 the second message of a lazily started partition.
- Under that policy, a batch of Go's or Python's that began with a repeated ID lost its new messages. If it is neither compressed nor encrypted, it is now stored.
- Python's `has_message_available` could fail just as its reader reconnected, because the question had overtaken the subscribe.
- A broker that was cut off from etcd went on dropping messages by a limit that had been lifted. It now drops nothing after three seconds without etcd, and a
  change of a limit returns only once no broker applies the old one.
- **A restore of etcd brought back limits that had been lifted, which then dropped messages.** Restored limits now drop nothing until they are set again, or
  `retention confirm` is run. The metadata has four new keys, and the state ledger a new record.
- **One ack from pulsar-rs acked a whole batch**, so the batch's other messages were lost if the consumer stopped or nacked them.
- Acks that a client had gathered before a seek took effect after it, so that Go's consumers missed messages that they had sought.
- A consumer of Python, C++ or Go could drop a message, which a cumulative ack then lost, if it granted permits while its subscribe was unanswered.
- **A planned move could make Java's Exclusive, Failover and Key_Shared consumers skip messages**, which a cumulative ack then lost. Their deliveries now
  pause for 0.4 s or more before the move, and at most 4 s.
- A takeover after a bulk load could never finish, on a thin link or with a very large `memory_bytes`. A successor now fetches and copies what was
  unconfirmed in parts, and a thread leaves at most 64 MiB unconfirmed. The `storage-protocol` has new requests for that, so **upgrade storage nodes before brokers**.
- Publishing stopped for good at etcd's quota. etcd now has none, and a member lifts an old alarm when it starts. A cluster with a long history no longer overwhelms etcd when it starts.
- Standalone, or a cluster's only member of etcd, never started again if it was killed during its first start. Members whose disks had all been full never formed a quorum again.
- A time to live went on expiring messages for up to five seconds after it was lifted.
- A misspelt policy, such as `encryption_requred`, was accepted and had no effect. It is now refused, with the name that was meant.
- `retention set` took `--size 0` for "keep nothing", and deleted every acked message. It now refuses a lone zero, as the admin API does.
- One refused send ended a Go producer for good. After an unload, one could be given other messages' IDs.
- Go's client before 0.17 stored its resends many times, and lost some that shared a sequence ID. **Its producers are now refused.**
- A storage node's `/caught-up` also waits for the generations that were opened with an empty seat while it was away. The `metadata` format gains the keys `/ledgerline/vacant/`.
- `storage forget` works for a node whose replacement has another name and the same address.
- With three storage nodes, one that had died long ago made shards wait for an operator after a later restart of another. An owner now rolls away from a seat that is out of reach for a few seconds, even if no node can take its place.
- `cluster verify`, `storage forget` and scrubs count only copies that they have read from a disk. They had counted entries in a node's memory, and `forget` had trusted a node that knew of damage. `node-api` gains `/admits-loss`.
- A Go application that chooses both of its reader's names starts where it asks after a restart, even if its last run took no message.
- A Go reader that seeks back to a time no longer skips what lies before its old start. It waits for `HasNext`, and is closed with an error after 30 s without that.
- A Go reader that has been asked once more where it goes on is not asked again by each new owner, which had kept it away for minutes.
- An inclusive reader without a queue no longer skips its second message when its first ack is late.
- A reader of pulsar-rs no longer gets its queue, or what it has just acked, a second time after an unload or a planned move. The nodes' JSON API has a new request for that.
- The last message ID leaves out an unfinished chunked message, for which `hasMessageAvailable` made a reader wait. `state-ledger` has a new record for that.
- A Go consumer's seek that crosses a move of its topic is passed on to the next owner, and no longer fails.
- Python's `seek` and `unsubscribe` raise an error if a takeover interrupts them. They used to return as if they had succeeded.
- A Go reader no longer gets its last message again at each reconnection if that was chunked, or if the reader is inclusive.
- An unload spares a Java consumer that waits without a queue.
- An inclusive Java or Python reader no longer gets a message again when it reconnects inside a batch. For Java that holds from release 2.10.
- A consumer of Java 2.10 without durability gets back what it nacks across a second reconnection, if it had acked everything before the first.
- A seek that reaches a broker which has been replaced without knowing it, or that a takeover finds still searching, is passed on to the new owner, and no longer fails, unless it is 25 s old or one of several that Java's client makes at once.
- Python's `seek`, `unsubscribe` and `has_message_available` raise an error if the broker closes their connection, as one does that is cut off from the cluster.
- A Failover consumer that never asks for a message, as one that Java's client has leaked, no longer keeps a partition from the others.
- A reader of pulsar-rs goes on after its acks even under a chosen subscription name, unless its own name is chosen too.
- **A reader keeps its place when it reconnects.** It missed messages if it had had none yet, had sought to a time, was behind the retention, was
  Go's and behind, or was pulsar-rs's. One with a queue of one no longer hangs after its start ID. The state ledger has a new record for this.
- **With three commands that no stock client sends, any token could act on another tenant's topic**: skip its backlog, publish into it, or abort the broker.
- The receipt of a resend named message -1:-1. It now names the stored message.
- An etcd member does not start on another cluster's directory, which could replace the good members' records. The `member-directory` format gains the file `etcd/cluster`, and a member's report in `node-api` names its cluster.
- A storage node deletes only what two etcd members agree has gone, and a member whose database differs from the others' rejoins by itself. One flipped bit in one member could delete every copy of a generation.
- A shard with a very large state could stop for good, on every successor in turn. Snapshots are now made and written gradually, and loaded over many turns.
- A broker whose thread has hung for 13 s now exits, so that its clients go elsewhere.
- A log on a full disk, or in a pipe that was closed, aborted every node, and one that nobody read stalled every topic. Such lines are now dropped.
- Python's, Node's and C++'s clients timed out if their first subscribe was told to try again, as when the topic moved just then. They now repeat it.
- The balancer no longer moves a shard because of a burst that ended a minute before.
- Services that were merely behind, or a hung worker, made new subscriptions fail, silenced readers and had healthy consumers evicted. Prefetch is
  now slowed instead. The gauges `fixed_bytes` and `elastic_bytes` replace `waiting_bytes`, `attachment_bytes` and `subscription_bytes`.
- A subscription could stop for good if the acks of its delayed messages left more gaps than there was memory for.
- Large messages on slow links timed out or were cut off, and held up small messages of other clients at the same address.
- Sends of Go's client could be stored twice or out of order when a producer attached twice on one connection, or its second attach timed out, as after a broker's failure or an unload.
- Resends were stored twice, and Pulsar's last sequence ID was lost, when a lane had many producer names, above all after a takeover. Nothing is now
  forgotten to make room: new producers wait, and one with too many unread receipts is paused. As in Pulsar, a name is forgotten after six hours
  without a producer, and with deduplication off a producer that follows a closed one is told -1.
- Under Pulsar's deduplication a new message could be dropped after a takeover, if its name had just been closed and reused, or after `accept-loss`.
- Acknowledged messages were dropped as duplicates when an application chose its own sequence IDs, or a producer moved between clusters.
- Restoring etcd from a backup, or starting a copy of it, could mix two histories and give message IDs out twice. The affected shards now
  stop and say so.
- The admin API misread names with a space, `:`, `/` or `+` as Java and Go write them, and could delete another topic. A `+` in a path is now a space, as in Pulsar.
- A broker without etcd could tell Go's client fewer partitions than another had, so that it left its consumers and producers behind. It is now sent to its next host.
- A broker that had just started called partitioned topics plain, and one without etcd could make a topic plain for good.
- Using a partition's name no longer creates a plain topic. A deleted topic's partitions came back in that way, and their messages reached no consumer.
- A plain topic that is named like a partition no longer loses messages to its namesake's limits. The admin API takes a plain topic's name of up to 1,024 bytes.
- A seek to an ID of another partition, or of a deleted topic of the same name, skipped messages.
- A subscription or a producer that was refused still created its topic.
- **A deletion, a skip or a growth acts once, on what existed when it was asked for.** A broker that woke from a pause destroyed newer topics, a deletion without
  force could destroy a topic in use, and deleted messages, subscriptions and limits could come back. Attaches now wait while a deletion is under way, and the brokers end one
  that was interrupted. For two minutes after a takeover, what had clients counts as in use. The formats `metadata`, `state-ledger` and `node-api` have new keys and variants.
- Java's admin library could skip twice as many messages as it was asked to, if a broker died. A skip that may be such a repeat is now refused once, with 409.
- One client could exhaust a broker's or etcd's memory, or stall other tenants, in many ways.
- After `cluster accept-loss` a topic's message IDs could fall, so that a running consumer discarded every new message.
- A shard could need `accept-loss` after two disks were replaced in turn, although the first had caught up.
- A broker that had lost its shard could deliver a message long after its time to live.
- Key ranges were ignored on a durable Exclusive subscription, and many delayed messages held up the undelayed ones.
- A data directory's name was not always synced, and a sync could be believed after another had failed.

## Added

- `make promises` breaks a real cluster under three stock clients, and gives a verdict for each of [the numbered promises](../tools/promises/LIST.md).
- `make client-suites` runs five Pulsar clients' own tests against a list of expected failures.
- [Limits](../docs/reference/limits.md) on memory, and [quotas](../docs/concepts/topics.md) for each namespace, with generous defaults.
- Pulsar's topic watcher, so that a pattern consumer hears of a new topic at once.
- A namespace's `encryption_required` is enforced.
- `cluster import-shards` and `meta --copy`, for bringing a restored etcd forward from a newer copy. The alerts `MetadataWentBackwards` and `RollCallWaiting`.
- [A list of known issues](../docs/reference/known-issues.md).
- `--version` and a metric name the commit and the formats. `cluster up` starts another binary only with `--binary`.
- The timeouts of failover and of storage links [can be set](../docs/operate/install.md#timeouts).
- The Apache-2.0 licence.
- The auditor, the yardstick, and set-ups of Pulsar, Kafka and NATS are in `tools/`, each with a `make` target.

## Building

- Rust 1.95 is required.
- The drills are no longer a command of `ledgerline`. `make drills` runs them.

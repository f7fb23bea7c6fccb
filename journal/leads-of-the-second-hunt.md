# Leads that the testers of `532e5784` and of its fixes had no time for

**This is a record.** Six model testers tried that commit and the fixes that followed. Their finds are mended, or are [cases that are expected to fail](../tests/cases/expected-failures.txt). What is here was seen once or only read, so none of it is a find yet.

## The core

- `cluster verify` once said that etcd could not be rebuilt yet, with all nodes running. It may have raced a roll.
- `Coordinator::aged_blocks` retires a block at each review while its subject is short of memory. Many nearly empty ones could reach `RETIRED_BYTES_MAX`, and end other subjects' six hours early.
- `Archive::scan` walks all of a group's runs for each chunk in every round, which may cap repair among many topics.
- Two seats with slow links have no fault in `Nodes::judge`, so they should get the long patience too.
- A Kafka reader of a feed that is opened anew goes to the back of the queue for turns, and may never be served.
- A shard that keeps changing hands could switch the balancer off, since `Candidates::of` leaves its brokers out.
- During a doubt of the clocks, MQTT's publish time and a generation's closing time are stored from the latest bound. A restart would not cure those.
- Seed 50956600000187 is stuck after a restore of etcd, with a state entry on no holder. It fails at `532e5784` too, with `--faults lose-metadata,drain-storage,lose-storage,relabel-storage,restore-metadata,copy-metadata,power-off-rack,isolate-rack`.

## Kafka's clients

- The load `crossings` stopped at its final read with code 6 in two of four runs, and in one of three before the fixes.
- kafka-python's `end_offsets` timed out for two minutes after a move, and its admin client never drops a cached coordinator. Passing calls on to the new owner would mend both, and much of KafkaJS's loss.
- A gateway that starts while one broker is down resets every client for 3 s.
- Streams' purges fail with `POLICY_VIOLATION` under rebalances. Idle readers of revoked partitions stay for 30 s.
- While a Pulsar transaction is open, Fetch and ListOffsets tell different last stable offsets.
- A subject's busy producer might close its wide consumers, since a Fetch of 1,200 partitions counts as 256 KiB of calls.
- A batch of two frames of zstd or LZ4 is refused. No stock client is known to make one.
- Disks that are put back in place leave `PUT_BACK` unset, so an ended cluster may not ask its bucket.
- Each leap of offsets adds 10 s of slack, so a restore soon after several leaps can land below the lost history. Restoring a backup from before a shard's first topic, and then a later one, can lower offsets.
- A topic that was compacted under `1ecf8a5c` probably keeps everything once that policy ends.
- Groups' owners outlive their namespace.

## Devices and HTTP

- A publish to a 65th topic in front of QoS 2's answers should wait 10 s, as subscribes did.
- Three stalled uploads of 2 MiB hold up their own namespace's large publishes.

## Migration and the far rack

- `cluster promote` ends the original before it knows that the far rack has the point's entries, although the manual lists that among its refusals.
- Pulsar's `dispatchRate` of one subscription is dropped without a finding. A Pulsar topic with `*` in its name passes the plan and fails the copy. A Ledgerline topic whose name ends in `__transaction_pending_ack` is left behind in silence.
- Devices' subscriptions are carried and counted as owed, but the returning device is sent none of them. After the way back, a retained message that was cleared comes again.
- `has_time_to_live` ignores topics' own.

## Not tried

Tokens that expire under each of Kafka's clients, OAUTHBEARER, Connect's sources, MirrorMaker from a real Kafka, a hand-over under faults, wrong clocks with a far rack, and a keeper that cannot reach the other brokers. The new offsets have not met a salvage, an accepted loss or wrong clocks on real processes. franz-go, Sarama and KafkaJS have not been aimed at `oldest_batch.rs`.

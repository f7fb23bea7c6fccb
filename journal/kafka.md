# Kafka's protocol as a third front

**Verdict: each lane is one of Kafka's brokers, a connection is an ordinary client of its lane, and only Pulsar's format is stored. It stands.** [Offsets](kafka-offsets.md) have their own entry.

## The problem

Those who carry telemetry into billing mostly run Kafka's clients and tools, and Pulsar's open plug-in for them is archived. Before anything was built, stock clients were run against a real Kafka behind a proxy that offered only twenty calls in old versions. Java, librdkafka, franz-go, Connect, MirrorMaker and Streams all worked with that offer, so it is what was built, with four more calls for admins.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| The stored format | Convert at the edge. Feeds, devices, peeks and Pulsar's consumers need nothing new. In Go that cost 187 ns in and 110 ns out for each record of 256 bytes, in batches of 60. | Storing Kafka's batches, which is faster, and which Pulsar's clients cannot read |
| Reading | A reader for each connection and partition, served by the usual dispatcher | A second path for reads, which would have to repeat chunks, aborts, expiry, feeds and budgets |
| Producing | A producer for each connection and partition | One for each topic, as devices have. A rate then could not be enforced by leaving the right socket unread. |
| The port | The lane's own. The first eight bytes tell the protocols apart. | One address for all lanes. A connection does not say which broker it wants, and choosing by its first partition hung kcat. |
| A group's state | Its home's state ledger, so a commit is fenced, whole, and one write | A cursor for each partition, which would make a commit many writes that can fail apart |
| An admin's calls | Short scripts of requests to the broker's own admin API, with the client's token | A second way to create and delete topics |
| The codec | `kafka-protocol` for every request and answer, and our own code for record batches, since the library keeps headers in a map | |

## What the first design got wrong

- **An idle group's hold was to end after a week.** That would have been a new way to lose unread messages. Only an operator or a configured limit ends it.
- **A first or backward commit was to move the subscription, and a serial number was to order the letters.** But such a letter is sent before its commit is saved, and the commit may never be. With 100 committed, a letter for 50 whose commit fails would overtake a saved commit of 10, and leave the hold ahead of it. So a letter that precedes its commit may only move the hold back. Only one that follows a durable commit moves it forward.
- **A group's offset outlived its topic.** In a new topic of that name it would have skipped records. Each offset now has its topic's ordinal, and reading it asks the owner. If the owner does not answer within 3 s, the client is told to ask again. At first the offset was then given as it was, which was a guess. The price is that one stuck shard holds up the members that ask for its offset.
- **Feeds were to be listed.** A pattern such as MirrorMaker's `.*` would then copy every message twice.
- **A broker was to hear of a commit's durability through the client's connection.** A client that closed at once would have left its hold behind. The home's shard now tells its lane.
- **An entry that cannot be unpacked was to be an error.** Any producer could then stop every consumer for good. It comes as one marked record.

## What is checked, and where

The simulator has two idempotent producers and two groups in one seed of sixteen, or in all with `--kafka`. Rules that need a particular order of events have a test in `crates/core/kafka/tests` that plants their bug. The family `kafka` runs three real clients through kills.

## What other clients pay

These are instructions for each of Pulsar's messages, [counted on the rig](three-layers.md), where no topic is stamped. About 4,000 of each figure are the test's own, and the driver is not in them.

| Change | Before | After |
|---|--:|--:|
| The stamp | 12,935 | 12,899 |
| The protocol | 13,136 | 13,204 |

What Kafka's own clients get, in throughput and in latency, has not been measured.

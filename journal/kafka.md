# Kafka's protocol as a third front

**Verdict: each lane is one of Kafka's brokers, a connection is an ordinary client of its lane, and only Pulsar's format is stored. It stands.** [Offsets](kafka-offsets.md) have their own entry.

## The problem

Those who carry telemetry into billing mostly run Kafka's clients and tools, and Pulsar's open plug-in for them is archived. Before anything was built, stock clients were run against a real Kafka behind a proxy that offered only twenty calls in old versions. Java, librdkafka, franz-go, Connect, MirrorMaker and Streams all worked with that offer, so it is what was built, with five more calls for admins.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| The stored format | Convert at the edge. Feeds, devices, peeks and Pulsar's consumers need nothing new. In Go that cost 187 ns in and 110 ns out for each record of 256 bytes, in batches of 60. | Storing Kafka's batches, which is faster, and which Pulsar's clients cannot read |
| Reading | A reader for each connection and partition, served by the usual dispatcher | A second path for reads, which would have to repeat chunks, aborts, expiry, feeds and budgets |
| Producing | A producer for each connection and partition | One for each topic, as devices have. A rate then could not be enforced by leaving the right socket unread. |
| The port | The lane's own. The first eight bytes tell the protocols apart. | One address for all lanes. A connection does not say which broker it wants, and choosing by its first partition hung kcat. |
| A group's state | Its home's state ledger, so a commit is fenced, whole, and one write | A cursor for each partition, which would make a commit many writes that can fail apart |
| An admin's calls | Short scripts of requests to the broker's own admin API, with the client's token | A second way to create and delete topics |
| DeleteRecords | It moves the topic's start as retention does, and so stops at whatever anybody holds. Streams deletes only what it has committed, and repeats the call. | Deleting regardless, as Kafka does. A job's routine purge could then take unread messages from a subscription of Pulsar's. |
| The codec | `kafka-protocol` for every request and answer, and our own code for record batches, since the library keeps headers in a map | |

## What the first design got wrong

- **An idle group's hold was to end after a week.** That would have been a new way to lose unread messages. Only an operator or a configured limit ends it.
- **A first or backward commit was to move the subscription, and a serial number was to order the letters.** But such a letter is sent before its commit is saved, and the commit may never be. With 100 committed, a letter for 50 whose commit fails would overtake a saved commit of 10, and leave the hold ahead of it. So a letter that precedes its commit may only move the hold back. Only one that follows a durable commit moves it forward.
- **A group's offset outlived its topic.** In a new topic of that name it would have skipped records. Each offset now has its topic's ordinal, and reading it asks the owner. If the owner does not answer within 3 s, the connection is closed, so that the client asks again. At first the offset was then given as it was, which was a guess. The price is that one stuck shard holds up the members that ask for its offset.
- **Feeds were to be listed.** A pattern such as MirrorMaker's `.*` would then copy every message twice.
- **A broker was to hear of a commit's durability through the client's connection.** A client that closed at once would have left its hold behind. The home's shard now tells its lane.
- **An entry that cannot be unpacked was to be an error.** Any producer could then stop every consumer for good. It comes as one marked record.

## What is checked, and where

The simulator has [producers, groups and their admins](widened-simulator.md) in one seed of sixteen, or in all with `--kafka`. Rules that need a particular order of events have a test in `crates/core/kafka/tests` that plants their bug. The family `kafka` runs three real clients through kills.

## What other clients pay

These are instructions for each of Pulsar's messages, [counted on the rig](three-layers.md), where no topic is stamped. About 4,000 of each figure are the test's own, and the driver is not in them.

| Change | Before | After |
|---|--:|--:|
| The stamp | 12,935 | 12,899 |
| The protocol | 13,136 | 13,204 |

The driver could not be counted, since the machine has no counters and the program crashes under Valgrind. So one lane of the release build at `1ecf8a5c` was sampled under 20,000 of Pulsar's messages a second. Of 20,138 samples in user mode, 3 lay in Kafka's files and 24 in the file that tells the three protocols apart, which is 0.13%. That leaves out the tests of a pointer that lie in other files.

We counted again on the way to 0.2.0, in the development profile, with Kafka's protocol in the rig's server and with it left out. A message took 21,430 instructions with it and 21,513 without, in one run each, so the difference is within the noise of about 0.4%. Functions of Kafka's own had under 0.05% of the whole. This leaves out the driver, and the tests for a stamp that are inlined into the topics' code, which both builds have.

## Beside Kafka

The aim was 0.8 of Kafka's highest rate with data in memory, half of its p99 at half that rate, and a stall under 0.5 s for Java. [The manual](../docs/concepts/performance.md#with-kafkas-clients) has the method. The systems took turns on a quiet machine.

| Run | Our rate over Kafka's | Our p99 over Kafka's | The stall | Ledgerline with Pulsar's client |
|---|--:|--:|--:|---|
| 1, in which the cores waited 29 s for their host | **0.64** | **0.79** | 110 ms | 903 MB/s, with a p99 of 3,048 ms |
| 2 | 0.86 | 0.01 | 112 ms | 987 MB/s, 4.4 ms |
| 3 | 0.86 | 0.26 | 83 ms | 970 MB/s, 5.0 ms |

So two runs of three meet the aim, and the first misses two of its three parts. Each system's p99 is at half of its own rate. Neither the 3,048 ms nor Kafka's 1,484 ms in the second run was traced. A profile on another machine had 31% of all CPU in the kernel's first touch of new pages, which may explain both, and the slow first run.

Kafka's client costs the servers 9.2 to 9.5 CPU seconds for each GB, and Pulsar's 7.6. By reading, a record is copied four times on its way in and three times on its way out, and `memmove` was a fifth of the lanes' time. None of those copies has been removed.

## Compaction

`cleanup.policy=compact` keeps every record. A consumer cannot tell that from a cleaner that is slow, and Connect and Streams are right on it, but a changelog grows for ever and takes ever longer to restore. Mapping it to [tables](compaction.md) needs three things that are not built: a search by index among a table's rows, only a null value as a deletion, and a binary key kept apart from its namesake in Base64.

# Schemas without etcd

**Verdict.** Every broker keeps a mirror of all schemas in memory, which one watch keeps up to date. It admits a client's schema only once its mirror has that version. A question that the mirror cannot answer goes to the other brokers in turn, and waits. **This stands.**

**The problem.** A consumer asks for a message's schema when it first meets that version, and it asks any broker of its service URL, not the topic's owner. Only etcd could answer. While etcd had no quorum, Python's client gave up after 30 s and decoded with its own schema, so 18 scans of 18,000 kg all weighed 5. Java's client never repeats the question, so it threw after a mere election. See [the bug](bugs/a-typed-consumer-needed-etcd.md).

## The options

| Option | Verdict |
|---|---|
| Let the question wait for etcd. | Not enough alone. It covers an election, but Python still reads a wrong value after 30 s. It is kept as the last resort. |
| The owner stores each version in its state ledger, and other brokers ask the owner. | Rejected. A broker in a rack that is cut off reaches neither etcd nor the owner, and Java asks it all the same. It also needs a new record, a copy for each partition, and a way to fill in the versions from before the upgrade. |
| Ask the storage nodes, which have a copy of the catalogue. | Rejected. That copy is a log without an index, and a few nodes keep it. |
| Cache what each broker has been asked. | Rejected. The trouble is the first question about a version. |
| Every broker mirrors every schema. | **Chosen.** It needs no stored format, so it works before an upgrade is finalized, and a new owner knows a topic's versions before it takes over. |

Only the last was built.

## Why an old mirror is never wrong

A number never changes its meaning, so a mirror that is behind can only lack a version. Three things could break that.

- **A mixture of two moments.** The first plan had one watch for the schemas and one for the feeds. If the second is ahead, a topic's own version 0 is missing and its feed's version 0 is given instead. So one watch covers the whole range of keys from the feeds to the schemas, and the first copy is read as of one revision. That range also had the disks' marks, [which was a square](joins-and-polls.md#1000-nodes), so from level 2 on the watch covers only the schemas, and each write of a feed is repeated there. A watch on the whole store would have sent every new topic to every broker.
- **A version that a restore undoes.** Its number is then used again. So a mirror tells only what the storage nodes have saved. No message names anything else. At first it went by the present count of copies, and the simulator showed that this falls when a node of a new rack joins. It now goes by the highest count that it has seen.
- **A damaged record.** It is kept as damaged, since a missing index means that a source has only its feed's versions.

The catalogue's own code reads the mirror, as if that were the store, so the numbering of sources and feeds is written once.

## Why it is complete

An admission is answered once the broker's mirror has reached the newest schema record that the admission has read or written. A consumer with a schema is admitted by the topic's owner, and so is every producer that comes later. So that owner knows every version that it can deliver to that consumer, feeds included, since a source and its partition of the feed share a shard.

The simulator checks both halves at each delivery: no broker's mirror mistakes the version, and the delivering broker's knows it. It catches the planted bug `admit-before-mirrored` in about one seed of a hundred.

A takeover does not wait for the mirror. That would have covered consumers without a schema too, but it would let one namespace's flood of schemas slow down every failover.

## What it costs

Each broker reads all schemas when it starts, and admits no client with a schema until it has. Equal contents are kept once, whatever their names. The namespaces' quotas bound the rest.

| One broker, a debug build, a busy machine | Resident memory | First typed producer after a restart |
|---|--:|--:|
| One schema | 59 MiB | 0.02 s |
| 10,000 topics with three versions of 2 KB, which is 60 MB in etcd | 68 MiB | 0.42 s and 0.52 s |

## What is left

- A broker that reaches neither etcd nor any other broker cannot know a version that was added after it was cut off. Java's client then throws after 20 s. Python's asks the next broker of its URL, and decodes with its own schema if no broker in that URL answers for 30 s.
- Java's client also throws if the broker that it picks from its URL is dead. No server hears of that question.
- A plain topic with a name like `x-partition-20240101`, made by a build so early that it shares the schemas of `x`, needs etcd until it has admitted a client with a schema. That gives it its own copy of those versions.
- Until an upgrade is finalized, no broker asks another.
- Java's `AUTO_CONSUME` brings no schema, so it is not admitted. It throws if etcd goes away before any running broker's mirror has the version, as it might in the first moments after all brokers have restarted.
- Without etcd, "the latest version" is the latest that the broker has heard of. Every message that has a schema names its own version.

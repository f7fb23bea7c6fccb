# Speaking Pulsar's protocol

**Verdict.** Ledgerline speaks Pulsar's protocol, for its clients, its types of subscription and a peer to measure against. **This stands.**

This was decided before any code existed, and written down afterwards. The rivals were rejected by reasoning and never built.

## The problem

A broker is of no use without clients. A good client batches, compresses, reconnects, resends and keeps order, and users want it in
their own language. We could not write and maintain six of them.

## Options

| Option | For | Against |
|---|---|---|
| A protocol of our own | It could carry exactly what we need, such as an identity for each send. | No clients and no tools, and nothing to compare against under the same load. |
| Kafka's | The most clients and tools. | Its model is a few partitions with one offset each. We need 50,000 topics, acks of single messages, and shared subscriptions. |
| **Pulsar's** | Its message IDs are a ledger and an entry, and its four types of subscription are the ones that we need. One tool can measure both systems. | It is defined by what its clients do, and they differ. |

## What it gave us

Five clients' own test suites, about 1,270 tests that we did not write: [see what they found](clients-own-suites.md). And a judge,
[the auditor](../tools/audit), that runs unchanged against Pulsar and against us.

## What it costs

- **A client decides when to leave a frozen broker**, by its own keep-alive. The default is 30 s, however fast a shard changes owner.
- **A refusal sends a client into a backoff** that can double an outage. So brokers hold lookups and attaches during a takeover.
- **A send has no identity.** Its sequence number is the application's to choose.
- **The stored entry is Pulsar's**: its metadata and payload, under the producer's own checksum. Another protocol would have to convert
  to that.

## Wrong guesses

- *The Java client is the specification.* We built deduplication on its rising sequence numbers. Go and C++ do not count that way, and
  neither do Java applications that set their own. [Replacing that guess](deduplication.md) took two designs.
- *A field that we do not read does no harm.* A consumer that asked for some key ranges got every message. Each field is now
  [honoured or refused by name](../docs/reference/protocol.md).
- *Topics may as well use the wire's types.* That saved a translation, and spread Pulsar's commands through 29 files.

# Keeping one namespace's questions from hurting the others

**Verdict.** The catalogue has its own thread and connections, and each of its steps is bounded, so no client's question delays a takeover.
**Partly superseded.** The threads and the bounded steps stand. The gates were replaced by [one](control-work.md).

**Problem.** An independent audit stopped a broker's control thread for 21 s with one Subscribe, killed a broker with one schema and
another with one listing, and killed etcd with 2,000 GetSchema. Each had its own small cause. The common one was that clients' work
ran, unmeasured, on the thread and in the queues that takeovers need.

## What a client can make the catalogue do

| Request | What it cost | What it costs now |
|---|---|---|
| Partitions of a topic | One read, in a queue shared with every namespace | One read, in its namespace's turn |
| An attach to a new topic | A record, for ever | The same, within a [quota](quotas.md) |
| An attach with a known schema | Reading and parsing every version | One digest, and one index of at most 4.4 KB |
| A new schema | The same, and a comparison with a loose bound | One version at a time, each a bounded step on a worker |
| GetSchema | Reading every version | The index and one version; four at a time for a connection |
| A list of topics | One unbounded read, and every partition's name, on a lane too | Pages of 2,048, filtered on a worker, and at most one frame |
| The admin API's lists, and its operations on a whole namespace | The same, on the control thread | Pages, streamed or in batches, on the admin thread |
| Whether a namespace exists; the list of namespaces | Reading all its topics; reading the whole cluster's | Reading the usage counts |
| Any slow answer | It made the lane think that etcd was slow, and so wait up to 18 s longer before a takeover | Nothing |
| The brokers' internal `/owner` route | A namespace's administrator could make topics that the catalogue never listed | It needs a node's certificate or `*=admin` |

The last three were found by making this list, and not by the audit.

## Options for where the work runs

These were reasoned about, and only the last was built.

- *Tighter bounds, on the same thread.* A thousand bounded steps are still a stall, and claims would still share etcd's queues.
- *A scheduler that charges each namespace for measured time.* It is fairer when steps differ, but it needs the same bounded steps
  underneath, and a clock.
- **Threads and an etcd client of its own, and a gate at each scarce thing.** A gate is two first-come semaphores, the namespace's
  share and then the whole. At most one share of each other namespace is ever ahead of a request. The catalogue's logic stays as plain
  `async` functions over a trait, so the simulator runs it unchanged with gates that never wait.

The unit is the namespace and not the tenant, because that is what tokens name.

## Whether a crate can replace our Avro

We ran `apache-avro` 0.23.0 beside ours, each comparing a schema with itself. The first two schemas are the audit's, with their names
made legal for a strict parser. Instructions are from callgrind; the crate was too slow for that on the second.

| Schema | `apache-avro` | Ours now |
|---|---|---|
| One enum reached in 65,536 ways | Accepted, 32 MiB | Refused, 9 MiB, 191 million instructions |
| 3,200 names in a namespace of 128 KB | Accepted, 396 MiB, about half a minute of CPU | Refused, 8 MiB, 230 million instructions |
| A default of null for a string, which clients generate | **Refused** | Accepted |
| The namespace `harbor.Outer$`, as older Java Avro names an inner class's | **Refused** | Accepted |

The crate copies namespaces just as we did, has no way to bound its work, and refuses schemas that Pulsar takes. So we kept ours. It
now replaces each name by a number where the name is spelled out, and counts symbols, fields and aliases as steps. The trial was a
ten-line program outside the repository, and is not in its history.

## What we guessed wrong

We first counted an enum's symbol as cheaply as a field's name. The worst comparison then took 1,000 million instructions, five times
the next worst, because each symbol is a binary search. We also first sent every schema's digest to a worker. But after a takeover
every attach brings a schema, and those must not queue behind hostile ones, so small schemas are now digested in place.

## Result

Under the audit's attacks, followed by killing a broker, this was the most memory that any server had, etcd included.

| Attack | Before | Now |
|---|---|---|
| The enum | No attach and no takeover for about 20 s | 76 MiB |
| The long namespace | 898 MiB | 60 MiB |
| 2,000 GetSchema | 2 GB | 71 MiB |
| 4,000 topics with 250 KB schemas | Killed at 768 MiB | 370 MiB |
| Listing 100 topics of 10,000 partitions | 2 GB | 51 MiB |

**What is left.** etcd walks the rest of a key range for every page, so listing 400,000 topics costs it about a hundred walks of the
whole. A pattern's literal prefix narrows the range. A token for every namespace gets a share in each.

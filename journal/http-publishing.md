# Publishing over HTTP

**Verdict: the broker that gets the request is a Pulsar producer for as long as the request lasts, and logs in with the caller's token. This stands, and a topic with several callers at once now keeps those producers between requests.**

## The problem

Some devices speak only HTTP. Pulsar's REST call appends past the producer's checks, so it has no deduplication. It redirects to the owner, spreads keyed messages over that owner's partitions in turn, stores an empty
payload if it cannot encode one, and answers 200 when messages have failed. We read that in its source, and did not run it.

## The options

| Option | Outcome |
|---|---|
| A verb of the admin API that appends | Not built. It would repeat every rule of a publish, and could not resend after a takeover. |
| The notes that MQTT uses | Not built. They need a session, and cannot name a schema or a sequence ID. |
| **A producer for each request, on a kept connection** | Chosen. The core has no new line, so the simulator's resends cover it. It costs a read of etcd, and a commit for the attach before the sync for the messages. |
| Keeping every producer attached too | Not built. It saves that commit, but keeps a name from the next request at another broker, and a topic from being deleted. |
| **Keeping unnamed producers while requests overlap** | Added later. See [below](#standing-producers). |

## What differs from Pulsar

Only a request whose every message has its receipt gets 200. Keys choose partitions as in Java. Without a schema a payload is plain bytes, where Pulsar gives the topic a string schema. Avro is refused.

Unnumbered messages under a name take the next sequence IDs. If the topic moves, another request may be given the same ones, and Pulsar's rule would then acknowledge a resend and drop it. Such a receipt has no ID, and gets 503.
We first judged by the last sequence ID at the attach. The fault test showed that this also refused a request whose own messages were stored.

## Figures

One run of 3 s each, on a busy machine, against a debug build of standalone with its data in memory. They are rough, and nothing was tuned.

| Callers | Each request | Requests a second | p50, ms | p99, ms |
|--:|---|--:|--:|--:|
| 1 | One message of 200 bytes | 162 | 6.2 | 7.9 |
| 32 | The same | 3,163 | 10.7 | 19.3 |
| 8 | 1,000 such messages | 224 | 34.9 | 70.8 |
| 4 | One message of 1 MB | 294 | 13.1 | 28.8 |

## Standing producers

A request of one message should cost 60 µs, and cost 350 to 620. A producer without a name, a schema or sequence IDs now stays attached if another request to its topic ended during its own, and is closed 50 to 100 ms after the last. The next request takes it, and needs no read of etcd, no lookup, no attach and no close. We first kept it after any two requests within 50 ms. A script that published in a loop and then deleted the topic would have been refused.

These are the µs for each request, with 32 callers and one broker, from one run each on an overloaded machine. The later build had no optimisation across crates.

| Topics | | Requests a second | Broker | Storage | etcd |
|---|---|--:|--:|--:|--:|
| One | Before | 2,366 | 218 | 32 | 102 |
| | After | 7,429 | 119 | 17 | 18 |
| 10,000, at random | Before | 1,792 | 294 | 143 | 326 |
| | After | 1,142 | 439 | 215 | 311 |

So the aim is missed, and a fleet with a topic for each device gains nothing. Its path has only one lookup in a map more than before, and storage's time rose by as much as the broker's, so we take its worse row for the machine's load. That was not confirmed. What is left on a busy topic is 45% kernel, led by waking threads: a request passes from the control thread to the admin thread, through a socket to a lane, and back. Reaching 60 µs would need the lanes to parse HTTP themselves, with a cache of partitions that the catalogue keeps true.

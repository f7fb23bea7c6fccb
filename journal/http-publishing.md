# Publishing over HTTP

**Verdict: the broker that gets the request is a Pulsar producer for as long as the request lasts, and logs in with the caller's token. This stands.**

## The problem

Some devices speak only HTTP. Pulsar's REST call appends past the producer's checks, so it has no deduplication. It redirects to the owner, spreads keyed messages over that owner's partitions in turn, stores an empty
payload if it cannot encode one, and answers 200 when messages have failed. We read that in its source, and did not run it.

## The options

| Option | Outcome |
|---|---|
| A verb of the admin API that appends | Not built. It would repeat every rule of a publish, and could not resend after a takeover. |
| The notes that MQTT uses | Not built. They need a session, and cannot name a schema or a sequence ID. |
| **A producer for each request, on a kept connection** | Chosen. The core has no new line, so the simulator's resends cover it. It costs a read of etcd, and a commit for the attach before the sync for the messages. |
| Keeping the producer attached too | Not built. It saves that commit, but keeps a name from the next request at another broker, and a topic from being deleted. |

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

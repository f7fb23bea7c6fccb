# Finding the stuck consumer

**Each attachment remembers its last ack, and one summary sums a topic's partitions by consuming process.** The console and `ledgerline subscriptions consumers` both show that summary.

## The problem

In a trial, one of three Key_Shared workers of a feed hung. The alert named the subscription, and there the trail ended. The console showed "Consumers 2" or 1,024 bare links, and the command line said that there were 3,072 consumers. A partition's JSON had only a random name.

## What it costs

An ack must leave a time somewhere. None of these options was timed.

| Option | For each ack | Verdict |
|---|---|---|
| In the subscription's `Consumer` | A search among its consumers, which an Exclusive ack does not make today | It adds a cache miss. |
| Sample the unacked counts every few seconds | Nothing | A busy consumer at its limit has the same count every time, just like a hung one. |
| Count in the connection | A hash lookup | One process often has a sound and a hung subscription on one connection. |
| **In the attachment** | One comparison and one store, in a record that every request already loads | A send pays the comparison. |

The address and the time of the handshake are kept once for each connection. All of it enters reports only at level 2, since brokers pass reports to each other.

The first version stamped an ack again when it came back from waiting for a page of the archive. The test that compares a topic with merges to one without found the later time.

On a very busy machine, with a debug build and three brokers, the command took 0.08 s for a plain topic and 0.56 s for a feed of 1,024 partitions with two consuming processes. `subscriptions list`, which fetches every partition's statistics, took 1.3 s. The console therefore rests for twenty times as long as a page took before it asks again.

## Who counts as one process

Java, Go and Python give all the consumers that they make for a topic's partitions the same name. So a row is a subscription, a name, an address, a subject and a release. The port is left out, because a process has a connection to each lane.

A row's silence is the longest of its partitions', since a client may hang on one partition alone. On each it counts from the latest of the last ack, the connection, and the arrival of the subscription's oldest unacked message. Without the last of those, a consumer of a quiet topic would look stuck whenever a message reached it.

## What is left

- A gateway whose kernel forwards hides its clients' addresses. Other proxies can [pass them on](proxy-protocol.md).
- A consumer that acks all but one message is not singled out. That needs the time of each delivery.
- A device's producer shows neither its client ID nor its address where another broker passes its messages on.

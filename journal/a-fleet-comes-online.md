# A crowd of devices waits at its edge, and an idle device keeps no spare memory

**Verdict: each lane lets 512 of a namespace's connections ask for a session at a time, and 512 join a topic, the oldest first. It stands.**

## The problem

150,000 new devices took 95 s on four cores, and once collapsed. The brokers' time for each device grew with the crowd, from 0.7 ms at 10,000 to 2.2 ms. Every question waited at its owner, where each turn visited all the inlets that waited, which was 23 to 30% of the profile. Every question was also repeated at least once a second, each repeat was queued, and after 30 s the device was dropped and began again.

A join needs a socket, five round trips between lanes, four syncs and a new topic. The socket and the topic cost a Pulsar client 0.19 to 0.25 ms, so that is the floor.

## What was chosen, and against what

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where a crowd waits | At the edge, before it has asked anything. It then has no timer and sends nothing. | At the owners, with one note for each asker. The edges would still repeat their questions, and run out of patience. |
| How many gates | One for sessions and one for topics, in each namespace | One for all. While etcd is away, devices with new topics would fill it, and keep known devices out. |
| A place that is never given back | It is lost after 2 s, and its connection goes on without it. | Keeping it. One silent shard would soon hold all the places. |
| A queue that outlasts its clients | A call is refused after 20 s. | No bound. The head of the queue would be as old as the clients' time limit, so each call would be given up while it was served. |
| Idle sessions | A home looks only at those that a note has touched or that are due something, and at all when its owner or the brokers change. | Looking at all twice a second. With 2 million devices a home has 31,000. |

## Figures

One run each, on a busy machine, with the nodes on four cores. 42,000 devices with wills and filters came online in 10.9 s, for 0.66 ms of the brokers' time each. Before, 45,000 needed about 15 s, and then 3,000 more could not connect at all, which was the limit on connections.

## Memory

These are the bytes that one lane's heap holds for each device, counted by the tests in `mqtt/tests/devices/crowds.rs`.

| A device with | Before | After |
|---|--:|--:|
| A topic and a session | 6,257 | 5,047 |
| Also a will, a retained status and a filter | 13,346 | 8,055 |

Most of the saving was spare room. A `BTreeMap` takes eleven places for its first entry, and a device had nine such maps, with 1.5 KB for a tap's alone. Queues kept their last buffers. What is left is led by the topic itself at 1.4 KB, its subscription at 1 KB and the connection at 0.9 KB.

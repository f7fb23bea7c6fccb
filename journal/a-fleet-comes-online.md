# A crowd of devices waits at its edge, and an idle device keeps no spare memory

**Verdict: each lane lets at most 512 of a namespace's connections ask for a session at a time, and as many join a topic, the oldest first. It stands.**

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

150,000 new devices call 15 brokers at once, and all nodes share four cores, with their data in memory. Each figure is from one run on a machine that had four to six times as much work as cores, so the nodes did not have those cores to themselves. The case `devices/cost-over-mqtt` repeats it.

| | Online | The brokers' time for each | Packets for each |
|---|---|--:|--:|
| Before | 39,000 after 120 s, and 11,000 connections were dropped | 11 ms | 284 |
| With 512 fixed places, on disks | Two thirds of one load process's devices after 150 s, and 15,000 connections were dropped | | |
| With places that follow the latency | All after 49 s, at a steady 4,000 a second after the first ten | 0.88 ms | 40 |

Our first gate had a fixed 512 places, and was a wrong guess. Fourteen lanes on starved cores took more than 2 s for 512 joins each, so the places lapsed and the gates let more in than were served. In that run the storage nodes also refused writes at times, so it does not show the gate's fault alone. A gate now gains a place for each join that ends within 0.6 s and loses one for each other, between 32 and 512.

That gate then slowed the return of devices with wills. A home makes such a device wait up to three seconds for its earlier connection's end and will, which the gate took for overload. After a kill, 5,000 devices took 9.5 s to return, against 3.9 s with no gate. A home now says when it makes a connection wait, and that gives its place back. They then took 4.3 s, in a build with less optimisation.

The slow first ten seconds were not traced. A broker with 20,000 open files lets only 2,500 callers wait for its greeter, and the others call again.

## A device that waits its turn is kept

On 42 brokers of two lanes, a slow catalogue and an overload made the brokers close devices because "a shard has not answered for 30 s". The logs of two runs had 57,000 and 43,000 such lines. The closes were more, since a lane logged at most ten a second and counted nothing. Each of those devices then repeated its TLS handshake, and asked the same owner the same question.

The limit of 30 s is there because the device's own broker may be cut off. An edge could not tell that from a queue, since an owner was silent in both cases. An owner now answers a repeated question with `Queued`, once notes have waited at that topic for 2 s. The edge counts its 30 s from the last such answer, up to five minutes in all. This is level 2.

| Option | Outcome |
|---|---|
| **The owner says that the question waits** | Chosen. It costs one note a second for each device that waits so long. |
| The edge takes any mail from the owner's lane for a sign of life | Not built. It costs no note, but shows neither that our notes arrive nor why this one waits. |
| A longer limit for all | Not built. A device at a broker that is cut off would wait as long. |

Four waits keep the 30 s: for a full backlog, of which only a close tells the device; at an owner without etcd; before the `CONNACK`, when the device gives up by itself; and after its socket has closed, since that would put its will off. A shard that is swamped still drops notes in silence. The change is shown by tests in `crowds.rs`, and has not been run on that cluster.

A reason that is no fault of the device now gets one line, and then a count every ten seconds.

## Known devices in a full namespace

A namespace that had used up its share of a lane refused three things that a known device needs: its topic's producer, which is closed after 90 idle seconds; its session's growth when its will comes back; and the new session and guest of one that starts clean. The first is now owed, and the others are believed like any returning client. Only a new topic, a new kept session and a new subscription must fit in the share.

One refusal can still stop a device. A message that is to be retained under a new name, in a topic that has no room for that, ends the connection, and the device then resends it. Storing it without retaining it would break what its `PUBACK` promises, so we only made the room grow with the names.

## Memory

These are the bytes that one lane's heap holds for each device, counted by the tests in `mqtt/tests/devices/crowds.rs`.

| A device with | Before | After |
|---|--:|--:|
| A topic and a session | 6,257 | 5,047 |
| Also a will, a retained status and a filter | 13,346 | 8,055 |

Most of the saving was spare room. A `BTreeMap` takes eleven places for its first entry, and a device had nine such maps, with 1.5 KB for a tap's alone. Queues kept their last buffers. What is left is led by the topic itself at 1.4 KB, its subscription at 1 KB and the connection at 0.9 KB.

A broker's resident memory is well above that, since it keeps its peak and its buffers. Among 51,000 plain devices it fell from 14.7 KB for each to 12.7, where a Pulsar producer with a socket and a topic takes 7.2. With TLS, a will and a filter it is 27 KB. `rustls` keeps a buffer of 4 KB for each connection, which only its unbuffered interface avoids, and that has no way to choose a configuration by the caller's hello.

Part of those figures is a broker's fixed cost. One broker of one lane grew by 20.5 MB for 1,000 plain devices, by 47 MB for 4,000 and by 90 MB for 9,000. So a further device takes 8.7 KB, and 12.6 KB with a will and a filter, on top of about 11 MB. Each is one run, without TLS. That still misses the aim of 6.

A profile of 10,000 joins at that broker found no large item to take. No function of the lane had over 8% of its time, the kernel had a quarter, and etcd took more time than the lane. The profile includes the cluster's start and twelve idle seconds.

# Overload: stop reading, and keep everything else going

**Verdict.** A full lane stops reading publishes and refuses nothing, so that TCP carries the pressure to the clients. **This stands.**

## The problem

Twice the capacity for 30 s may cost latency, but not memory, a node or an owner. And it must be over 10 s afterwards.

## What a full lane does

| Option | Verdict |
|---|---|
| Refuse sends | Not built. Stock clients answer an error by reconnecting and resending all that is pending. |
| **Stop reading the socket** | Chosen. TCP carries the pressure to the client's own bounded queue. |

That has side effects:

- A client's pings are stuck behind its publishes, so it would drop the connection. The lane sends it pongs unasked.
- The first paused client took all the room, every time. They take turns.
- Reading 256 KiB from each of hundreds of sockets made a turn last seconds. The heartbeats stopped, and the lane was deposed.
  Backlogged sockets now share a megabyte a turn.
- A read was repeated after 100 ms however deep the queue before it, so storage read 30 times what was needed.
- The balancer moved 220 shards: see [the balancer](balancer.md).

## A drill that could not pass

The first drill put all three brokers on one core, so that a busy machine could overwhelm them. They took 107,000 messages a
second of 800,000 offered, and 15 s afterwards the publish p99 was still 45 s. We suspected starvation. But the generator holds
500,000 messages, they gather behind the slowest socket, and a third of a core clears about 26,000 a second beyond the usual load:
19 s of work, whatever the broker does. The drill now gives each broker its core and offers 1,200,000 a second, with the same
queue. So the 10 s hold only if the clients' queues are shorter than about that many seconds of a broker's capacity.

The first form is kept as `overload-on-one-core`, and is expected to fail. In one of seven runs it also missed its limit on memory: a broker grew by 392 MiB, and its buffers allow 352.
The plain drill comes to between 341 and 350. We have not traced the rest, or tried a fix. The drill's limit is unchanged. The expected failure takes a growth of under 500 MiB for this bug, and any more fails CI.

## What is left

Turns are fair between sockets and not between producers. A socket that carries many producers gets no more than one that carries
few, so under overload its topics wait longest. Publishes also outran deliveries, until [those came first](deliveries-first.md).

## A larger share for a socket that has been behind for long: no sure gain

A broker that inherits 10,000 topics with no capacity to spare keeps some of them waiting for many seconds. A trace showed why. All shards were loaded after 1.2 s, and all but 118 of 25,000 producers were back after 3.5 s. Those 118 took 8 s, and by reading their attaches lay behind publishes on the busiest sockets, which get the same bytes in a turn as any other.

So we weighed each backlogged socket by how many reads in a row had left bytes in it. The commit "Try giving a socket that has been behind for long a larger share of a turn" has the code. These are the longest stalls of a topic in seconds, in three runs on a quiet EPYC. Two brokers had one core each and 20,000 topics on 192 sockets, and one was killed. The survivor carries about 90,000 messages a second.

| Offered a second | Equal shares | Weight up to 64 | Its square, and a least share of 1 KiB |
|--:|---|---|---|
| 50,000 | 1.6, 1.7, 1.5 | 1.6, 1.7, 1.7 | 1.9, 1.8, 1.7 |
| 90,000 | 5.6, 9.3, 3.1 | 5.0, 6.2, 7.3 | 9.0, 9.0, 9.5 |
| 120,000, for 12 s | 16, 16, 16 | 13, 14, 17 | 17, 14, 16 |

The weights change less than the runs differ. The count of reads is a poor measure of a socket's delay, because every socket that is behind soon reaches the largest weight. The third variant also lowered throughput, probably by its small reads. It was taken out.

**What stands in the way of 1 s with capacity to spare** is work, not order. In one trace at 50,000 a second, the survivor's thread was nearly always busy. It had loaded 10,000 topics after 0.85 s, and then needed until 2.1 s for 56,000 lookups and attaches and the 100,000 publishes that had fallen due meanwhile. Its profile is flat. An attach cannot pass the publishes before it on its own socket, so putting attaches first means either making loading and attaching cheaper, or leaving established topics' sockets unread for a second.

A second profile, of the takeover alone, agreed. Loading the topics was 7% of the thread's samples, the lookups about as much, and the attaches 14%, with no function of ours above 3%. That is about 0.7 s of work, on a thread that has 45% of its time to spare, which gives the 1.6 s. So 1 s needs that work to be a third cheaper throughout. The drills `inheritance` and `inheritance-without-slack` hold the two aims, and miss them.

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
few, so under overload its topics wait longest. And publishes outrun deliveries, so subscriptions leave an overload with a backlog,
which they then read at the pace that spares the publishes.

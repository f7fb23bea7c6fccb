# The tail cache

**Verdict.** An entry stays in memory only while a consumer that is nearly up to date has yet to take it. Backlogs never enter that cache. **This stands.**

The design is from the first version. The figures were taken later, at `5336ee7`.

## The problem

Every message goes to three subscriptions, nearly always within milliseconds. Reading it back from storage for each would triple the
storage nodes' traffic and add a round trip to every delivery. But a cache that readers of old messages can fill is empty just when it
is needed.

## The design

An entry is offered to the subscriptions as soon as it is confirmed. It is kept only if an attached consumer that is nearly up to date
could not take it, and only until that consumer has, or for a second or two if its topic delivers nothing. A lane keeps at most 64 MiB so. Backlogs are read into
memory of their own, and never enter it.

Nothing depends on what it holds, so it can be dropped at any time, and a new owner starts without it.

## Options

One run each of `ledgerline bench`, with 106,494 deliveries in 12 s. The rival is the same code with `tail_cache_bytes` set to 0, so that
whatever a consumer cannot take at once is read back. The table counts reads from storage.

| Consumers | With the cache | Without |
|---|--:|--:|
| 400 topics, 1,000 permits each | 0 | 0 |
| 400 topics, 10 permits each | 0 | 96 |
| 4 busy topics, 10 permits each | 0 | 4,738 |
| 400 topics, and every socket is dropped twice | 901 | 1,370 |

A cache of the most recently used entries, shared with backlog reads, was rejected by reasoning. One consumer that catches up would push
out everyone else's entries.

## Slow consumers keep their entries for longer

At full size, a feed's partition that lacked permits for two seconds lost its entries to the sweep, and then stayed on reads from storage. Between a fifth and half of the deliveries were such reads, while 4 MB of the cache's 64 were in use. The sweep is meant for consumers that have stalled, so it now passes over a topic that has delivered anything since the last sweep, up to fourteen times in a row, and only while half of the cache is free. An entry then stays for 15 to 30 s.

In one run each, a feed of 1,000 topics took 8,000 messages a second, and one of its two subscriptions stopped reading for 6 s. Before the change, 46,120 of 223,286 deliveries were read from storage, and after it none was. It has not been measured at full size.

**That first let a subscription that had stopped keep its entries too**, as long as any other went on. Only reads from storage pass through [the background window](background-window.md), so at its return its whole backlog was delivered in a few turns. On a quiet machine the publishes' p99 in that second was 81 to 111 ms, where 0.1.0 had 7 to 21. Now a topic earns its fourteen sweeps only while its slowest subscription moves, and otherwise one. A stopped subscription's entries stay for 2 to 4 s.

| `short-absence`, with debug builds on a busy machine | Quiet p99, ms | Meanwhile | Backlog, MB/s |
|---|---|---|---|
| Before | 4.9; 6.6 | 87; 75 | 464; 462 |
| After | 5.5; 6.8 | 7.9; 11.4 | 35; 22 |

The price is that the backlog takes seconds again, and that the stop of 6 s above would again need some reads. The drill allows 1.2 times the quiet p99, which both runs still miss.

## A wrong guess

We expected the cache to carry ordinary traffic, and reported "100% of deliveries from the tail cache" as if it did. The first row shows
that consumers with permits to spare never use it: they are served in the same pass in which the entry is confirmed. It earns its place
on busy topics whose consumers run out of permits. It does little for a consumer that reconnects, because nothing is kept for a
subscription while no consumer is attached.

# The tail cache

**Verdict.** An entry stays in memory only while a consumer that is nearly up to date has yet to take it. Backlogs never enter that cache. **This stands.**

The design is from the first version. The figures were taken later, at `5336ee7`.

## The problem

Every message goes to three subscriptions, nearly always within milliseconds. Reading it back from storage for each would triple the
storage nodes' traffic and add a round trip to every delivery. But a cache that readers of old messages can fill is empty just when it
is needed.

## The design

An entry is offered to the subscriptions as soon as it is confirmed. It is kept only if an attached consumer that is nearly up to date
could not take it, and only until that consumer has, or for a second or two. A lane keeps at most 64 MiB so. Backlogs are read into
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

## A wrong guess

We expected the cache to carry ordinary traffic, and reported "100% of deliveries from the tail cache" as if it did. The first row shows
that consumers with permits to spare never use it: they are served in the same pass in which the entry is confirmed. It earns its place
on busy topics whose consumers run out of permits. It does little for a consumer that reconnects, because nothing is kept for a
subscription while no consumer is attached.

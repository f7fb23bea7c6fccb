# Hundreds of thousands of topics on a broker

**Verdict.** Whatever visits every topic or connection does so in slices, a listing asks etcd for narrow ranges, and topics are still loaded whole. **This stands.** Four limits are narrowly missed, and the backlog's more widely.
Repeat with `make drills DRILLS='many-topics-crash quiet-topics feed-price feed-backlog many-subscriptions many-consumers'`.

## Figures

One run each, on 32 cores. The first three rows ran side by side, on a host that was itself short of cores.

| | Before | Now | Limit |
|---|--:|--:|--:|
| A broker dies among 500,000 topics with three subscriptions | 5.2 s | 1.78 s | 1.5 s |
| Listing a million topics | 68 s | 10.1 s, before the last row of the next table | 8 s |
| A quiet topic under a feed | 5.8 KB with subscriptions | 2,168 bytes | 2,000 |
| CPU for a message, by a feed over 500,000 topics, at 100,000 a second | | 30.9 µs, within the gate | 30.6, as with 3,750 topics |
| A feed's backlog of 90 s drains, over the live rate | | 2.49, with publish p99 4.6 ms | 3 |
| Delivery p99 with 300 subscriptions; with 6,000 consumers | | 16.5; 13.0 ms | 25 |

## Listing

etcd walks the whole rest of a range for each page, to count it. These are the keys walked for each of a million numbered names, by a model.

| Range | Walked | Requests |
|---|--:|--:|
| The rest of the namespace | 244 | 489 |
| The common prefix of the last 512 names, widened when it is exhausted | 11.6 | 1,002 |
| **The same, but the next prefix is tried first** | 6.7 | 1,094 |

With the second, a name cost etcd 8.5 µs and the broker 2.3, on a busy machine. Ranges could be read side by side if that is not enough.

## Slices

A look visited a whole shard in one turn, and the first came just after a takeover. It now takes 63 topics at a time, spread over a quarter of its interval. A fixed number for each turn would have let a busy lane
fall behind with retention, so a late slice is larger. Tokens and keep-alives are reviewed in the same way. Loading takes a sixteenth of its steps for the first 200 ms, if the lane has other clients.

Looks still cost 1.6 µs for each topic every five seconds, or 3% of a core for 100,000. On one broker with 83,000 topics and only 15,000 messages a second, a feed therefore cost it twice what 625 topics did.
The next step would be to skip topics in which nothing has happened. Sampling producers during the visit, and not in a pass of its own, removes what was 2.5% of that profile.

## A takeover

Its profile is flat, and nearly all cache misses: some 20 µs for each client that returns, on a busy machine. The shards are loaded after 0.4 s, and the rest is 375,000 attaches. An attach searched for its topic about nine times,
which was a tenth of the profile, and now does so once. Creating a topic no longer walks its shard.

## Memory

A `Topic` has over 1,200 bytes, and a `Subscription` 880, of which 344 are its first consumer's place. So 2 KB is out of reach with three ordinary subscriptions, unless topics are kept as their saved bytes.
A topic with up to four producers' names no longer indexes them (192 bytes), a history begins with room for one entry, and the table grows by a quarter instead of doubling.
Rare lists and options still take about 250 bytes of every topic, and could go behind one pointer.

## Many consumers

With 2,000 consumers, choosing a key's was 42% of a lane, and finding one by its handle another 10%. From eight on, a subscription has an index and remembers its keys' consumers. A round still visits them all, once a turn.
With 300 subscriptions the cost is the kernel's, a write for each socket.

## Reading a feed with `bench`

A thread can check only what it has published. So it reads some of the partitions, and publishes to just the topics of those shards. A feed for each thread was simpler, but would not have been one feed.
A partition is checked as a topic whose producers are all its sources'. That misses one thing: the order between two producers of the same source.

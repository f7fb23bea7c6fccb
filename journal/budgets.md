# Budgets: one tenant cannot take a broker down

**Verdict.** A holder's share of a budget is three times what is still free.
**Superseded in part.** The share of three times what is free stands. The many budgets and their levels of pressure hurt honest users, and
are replaced by [one rule](one-rule.md). "How to share" is replaced by [slow links](slow-links.md).

## The problem

An independent audit attacked a secured cluster with one token. Oversized partial acks killed a shard's owner, and then each
successor that loaded them. So did 200 unfinished frames, and 32 requests of empty properties. 90,000 subscriptions stalled a lane
until it lost its shards, and 3,000 silent sockets made `/ready` take over 10 s.

We had a bound on almost every queue, and believed that was enough. It failed in three ways. A bound on each thing is no bound on
their sum. A bound on a count is no bound on bytes. And where a shared queue was bounded, whoever came next was refused, which under
attack is the victim.

## The inventory

| What a client can make grow or slow | Before | Now |
|---|---|---|
| Unfinished frames | 5 MB for each connection | `input_bytes` |
| What follows a paused publish | 256 KB for each connection | The same budget; reads shrink to 8 KiB |
| A decoded command | 28 times its bytes: 140 MB | 2 MiB and 131,072 items, counted before decoding |
| A message's properties, when an operator peeks | 24 times their bytes | The first 4,096 |
| Deliveries that are not read | 5 MB for each connection | `output_bytes` |
| Replies that are not read | 5.5 MB for each connection, plus the answers to what it had asked | The same budget |
| Connections after Connect | Open files | `connections`, and a share of the open files |
| Sockets before Connect, on every TLS port | 512 places, behind one queue in the kernel | Places and a waiting room, by address |
| HTTP connections with a token | Open files | 1,024, by subject |
| Handshakes, token checks and slow commands | A turn had no length | Time slices |
| Lookups and attaches that are held | 100,000 of any size; the next was refused | `waiting_bytes` |
| Attaches that wait for a rival | 65,536 of any size | The same, cut down, and `standbys_per_shard` |
| Receipts, seeks and redeliveries that wait for storage | 250,000 a shard; the next sender was closed | `waiting_bytes` |
| Unconfirmed publishes | 32 MB of payload, which is millions of empty ones | Each counts 64 bytes at least |
| Producers and consumers, with properties and key ranges | Nothing | `attachment_bytes`, `consumers_per_subscription` |
| Subscriptions and readers | Nothing; found by a linear search, removed by moving the rest | `subscription_bytes`, `subscriptions_per_topic`; an index by name |
| Partial acks, gaps, unacked entries, redelivery counts | 128 KB for each entry; nothing for the sum | `subscription_bytes` |
| Snapshots, and what a successor loads | Nothing | The same budget, in which stored bytes count eight times |
| Reads from storage | Reserved by the mean entry, so 100 readers of one large entry overran the budget | Dropped and reserved anew at their true size |
| The search of parked entries | Entries times consumers | 4 million steps a round |
| Log lines | One for each bad connection | Ten a second |

Topics, schemas, listings, producer names and delayed messages have bounds of their own. `docs/limits.md` ends with what is left.

## How to share

**The verdict of this section was wrong for slow links, and [slow-links.md](slow-links.md) replaces it.** At `7f87cef`,
`cargo run -p budget --example sharing` runs five designs in simulated time; the last was the shipping code. A lane has 64 MiB for unfinished frames. A small tenant sends twenty messages of 5 MB, one after another, beside a
large tenant that is hostile or honest. Each connection sends at 5 MB/s, and the run lasts a minute.

| Design | Peak MB | Beside 200 stalled frames: the small tenant's messages | 200 honest senders at once: their messages, and connections closed | The small tenant's longest wait beside those |
|---|---|---|---|---|
| A cap for each connection, as before | 1,004 | 20 | 200, 0 | 1.0 s |
| One budget; close the largest connection | 67 | **0**, closed 207 times | **0**, 41,151 | never served |
| One budget; close the largest tenant's largest | 67 | 20 | **0**, 41,301 | 1.0 s |
| One budget; wait in one line | 49 | **0** | 200, 0 | 21 s |
| **One budget; wait for the tenant's share** | 54 | 20 | 200, 0 | 1.0 s |

With 1,000 stalled frames of 1 MB the order is the same.

Closing the largest user was the design that we expected to choose. It does protect the victim, if it goes by tenant. But the largest
connection is the one that is nearest to finishing, so under an honest burst none ever finishes. The model's senders are exactly
alike, which makes that total; real ones would get a few through. Eviction also cannot apply to acks, which may not be forgotten.

So a frame reserves its whole length before it is read, and waits if it cannot. The price is in the same run: the honest burst
takes 20 s where unlimited memory took 1 s, because ten slow senders fill the share. An operator with many slow senders of large
messages raises `input_bytes`.

The share is the one that network switches use for their packet buffers, known as dynamic thresholds: a tenant may hold a multiple
of what is still free. It needs no list of tenants, and works alike for what can wait and what must be refused. We chose three times,
by reasoning, so that a cluster with one tenant can use three quarters. Fixed equal shares were not built: they need the number of
tenants, and would give Harbormesh, which is one, the same as a test account.

## Smaller decisions, made by reasoning

- **A charge is a value that refunds itself when dropped.** Shards are lost and connections close in many ways, and a total kept
  by hand would leak in one of them.
- **Partial acks are not checked against the entry's real batch size.** That needs a read of the entry, and a hostile producer can
  make a real batch of a million. The budget bounds both cases.
- **A successor always loads.** The alternative, a budget for each shard, either allows 1,024 times too much in all or too little for
  one busy topic. So what a successor inherits can exceed the budget, and an account counts for at most three quarters when the
  others' room is worked out.
- **The check before decoding knows no command.** A table of the lists in each command would be exact, and would miss the next
  field that somebody adds.
- **Silent sockets wait inside the process.** In the kernel's queue they cost nothing, but nobody can be let past them.

## The cost

The aim was to add nothing measurable to an ordinary message, and we missed it. Under `callgrind`, a lane's thread ran the load
generator's usual traffic: 89,572 publishes, each delivered to three subscriptions and acked, at three to six publishes a turn. The
number of turns differs from run to run, so the earlier build's count is taken at the same number, at 10,200 instructions a turn.

| Build | Instructions for each publish | Against `f4d92ce` |
|---|---|---|
| `bb815c6`, the first | 20,150 | 8% more |
| With the checks inlined, and their slow paths moved out | 19,920 | 6% more |

That is about 1,100 instructions, spread over a dozen comparisons for each of a publish's seven frames and one reading of the clock for
each socket read. About a sixth of it is in `prost`, which the compiler inlined differently. The kernel's work is not counted and has
not changed. Subscriptions are also boxed now, which may cost a cache miss that this cannot show.

The peak memory of a real broker, before and after:

| Attack | Before | After |
|---|---|---|
| 200 unfinished frames | 1,623 MiB | under 180 MiB |
| 200 consumers that do not read 5 MB messages | 1,163 MiB | under 180 MiB |
| 150 connections that do not read their replies | 1,159 MiB | under 180 MiB |
| The audit's partial acks, with a takeover | killed at 768 MiB | 66 MiB |

## What we got wrong on the way

- The first count of a command's items stopped at a protobuf group, which `prost` reads past. Four bytes would have hidden any list.
- The first rule for closing connections closed honest consumers. A tenant within its share was sent one large message, which took it
  past seven eighths. The real-process test with forty honest clients found it; a tenant is now forgiven one frame.
- We thought that holding back deliveries would bound the gaps between acks. A client can ack what it was never sent.
- The simulator's first run with a small budget used one size for all seeds, and a seed with more subscriptions than that had a
  reader refused for good. That is the limit working, so the size now follows from the seed's topics. It shows a real edge, though: a
  reader is made anew when it reconnects, and cannot come back while its namespace is full.

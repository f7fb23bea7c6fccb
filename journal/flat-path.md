# The flat path: one set of structures, fetched for a batch at a time

**Verdict: an ordinary message takes short cuts over the real structures, and the lane asks for the memory of up to 32 pieces of work at once, in passes. There is no second set of flat records. It stands, but on a quiet machine it gained 3.5 µs a message where 15 were hoped for, and the short cuts by themselves gained nothing that the clock could show.** A [finer measurement](lanes-last-microseconds.md#the-code) has since given them 0.5 µs, and made the batches 16.

    cargo run --profile soak -p sim -- --seeds 3000 --compare-paths

## The problem

At 100,000 messages a second over 3,750 topics, `topics` and what it calls took about 12 µs of a broker's 37 for each message. Its instructions explain a fifth of that. The profile had no peak: its samples lay on the
first load after each pointer. A lane sees each topic once in 40 ms, and its system calls have emptied the core's cache long before.

## The roofline

Random chains of pointers through 256 MB of huge pages, on the busy 32-core EPYC VM. Each step asks for some adjacent lines of each chain. In ns for one step of all the chains:

| Chains at once | 1 line | 4 lines | 18 lines |
|--:|--:|--:|--:|
| 1 | 327 | 355 | 480 |
| 4 | 259 | 465 | 780 |
| 8 | 273 | 449 | 1,043 |

So **a trip to memory costs 300 to 400 ns, a further line 5 ns, and a further chain nothing.** 12 µs are about 35 trips, one after the other. A message is handled in five steps, far apart in time: its send, its
confirmation, acks, a commit and that one's confirmation. Even a record of one line costs two trips in each, or 3.5 µs, unless the trips of several messages overlap.

## The options

| Option | Verdict |
|---|---|
| Flat records that are the truth while a topic is plain, and settle into the `Topic` for anything else | Not built. A prototype that could not settle took 1.5 µs, and 2 to 3 more were guessed for what it left out. Pings, loans, the timeline and the commit would be written twice, and feeds and transactions after them. The records come on top of each topic's memory, and housekeeping settles every topic in 5 s, which at one message a second is nearly every time. |
| Each attachment remembers the addresses of its topic and subscription, and a send prefetches what its confirmation will need | Built, and replaced: the commit "Prefetch a request's topic, name and subscription by where they were last seen". It gained little. |
| **Batches, prefetched in passes, over smaller structures** | Chosen. It also serves the messages that are not ordinary. |

## What there is

- **Batches** (`lane/src/shards/batches.rs`, `topics/src/prefetch.rs`). Small sends, acks and grants wait for up to 31 others of their turn, and never past any other input. Each pass follows the pointers that the last has fetched. Prefetching changes no value, so a mistake in it costs only time.
- **Smaller structures.** Holes between acks, parked entries and a read each have a box that a subscription which keeps up lacks. Key_Shared counts its keys only after its consumers have changed, or an entry was parked. A topic's first four names and subscriptions are found without a further pointer.
- **Short cuts**, each made of the rules that the long way uses: `Names::accept_flat`, `Dispatcher::send_flat` and `Subscription::ack_flat`. Each asks `probe::takes_flat_path`, which is a constant in a release build. The metrics `flat_published_messages`, `flat_delivered_messages` and `flat_acks` count them.
- **A small commit** is made in the lane's own buffers. An ack without a receipt, or a grant, spares its shard a flush if a commit is due already.
- **Housekeeping** has a slightly different interval in each shard. In step, it took up to 7 of a lane's 10 ms with 50,000 topics.

A new kind of entry, such as one of a transaction, stays off the short cuts by one more clause in `is_plain`. New state of a dispatcher belongs in a box, and in `is_flat`.

## What each step gained

On an idle 32-core EPYC with a disk, by `scripts/bench run 100000 --duration 6`, in three alternated rounds. The flat path is that of `e91153f7`, before the log was prefetched and acks were spared their flush.

| Build | Brokers, µs a message | All servers | Publish p99, ms |
|---|---|---|---|
| Without any of this | 38.1, 36.2, 36.6 | 55.9, 55.2, 56.0 | 11.4, 7.5, 8.5 |
| All of it | 34.6, 32.6, 33.3 | 55.0, 51.4, 52.5 | 8.3, 6.5, 7.7 |
| All but the batches and their prefetching | 36.3, 36.5, 33.1 | 54.6, 54.8, 52.3 | 7.4, 7.6, 6.6 |
| All but the short cuts | 32.4, 34.1, 31.9 | 50.0, 53.3, 50.1 | 6.8, 8.4, 7.1 |

So the share of messages that take the short cuts says little about speed. If a count of instructions shows no gain either, they should go, and the comparison with them.

The profiles show twice that gain, probably because a busy machine has colder caches. There is one of the brokers for each build, at 100,000 messages a second with data in memory, without LTO. The machine's load was 20 to 120, so the kernel's column shows the noise. In µs a message. "Own" is `topics`, `lane`
and the generic code that they call.

| Build | Own | `ledger` | Allocator | Kernel |
|---|--:|--:|--:|--:|
| Before | 13.1 | 2.1 | 1.0 | 17.5 |
| Remembered addresses; replaced | 12.5 | 2.7 | 1.1 | 15.2 |
| Smaller structures, short cuts, commits, and batches of requests and flushes | 9.1 | 2.2 | 0.7 | 18.8 |
| Batches of confirmations, which needed the stream | 6.1 | 1.0 | 0.6 | 17.1 |
| The same, over routes by slot and turns on one beat | 5.4 | 0.9 | 0.5 | 15.1 |
| No flush for routine acks, and the log prefetched | 6.1 | 0.6 | 0.5 | 17.8 |

Prefetching exactly the actions that a confirmation releases showed no gain over taking the first four. With 50,000 topics, "own" was 9.0.

`scripts/bench idle` gave 7,346 bytes for a topic with its producer and three consumers before, and 6,011 after.

Under the auditor's `steady`, every publish and ack took the flat path, and 7,672,380 of 10,095,906 deliveries. The auditor reads all 2,412,276 messages back from storage at its end; without those it is 99.9%.

## What does not take it

A producer's first send, if it may be a resend; a send whose number does not rise; chunks and delayed entries; a subscription with anything parked, or that reads from storage; an ack of a part of a batch, or in an earlier ledger.
A send that is compressed or over 8 KiB takes it, but ends its batch. Under Pulsar's deduplication a batch's numbers are still listed twice, which allocates.

## What is left

About 1.5 µs are the passes themselves: some 300 lines for each message, since a topic has 19 and a subscription 13. A commit visits all of a topic, whichever part has changed. Housekeeping looks over a whole shard in one turn, which will be
too long at 2,000 topics in each.

## How we know that both ways agree

`--compare-paths` runs a seed with the short cuts off, on, and taken at random. It fails unless every packet arrives at the same time and every command is the same. `make soak` does that for every seed. Four bugs are
planted in the short cuts. Before the batches were added, 400 seeds also gave the digest of the build before this work.

The batches cannot be compared so: a request that waits is answered some microseconds later, and the seed then takes another course. They are always on, and the promises' checks judge them.

## Wrong guesses

- **That what a send prefetches is still there at its confirmation**, a few milliseconds later. On a busy machine it was not.
- **That whatever is rare belongs in a box.** The cost of a consumer's batches is not rare for a client that batches, and its box was one more trip. It is inline again.
- **That a busy machine's profile says what a quiet one gains.** It said 7 µs.
- **That the number of lines is the cost.** It is the number of trips.

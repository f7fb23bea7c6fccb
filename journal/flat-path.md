# The flat path: one set of structures, fetched for a batch at a time

**Verdict: an ordinary message takes short cuts over the real structures, and the lane asks for the memory of up to 32 pieces of work at once, in passes. There is no second set of flat records. It stands.**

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
| Each attachment remembers the addresses of its topic and subscription, and a send prefetches what its confirmation will need | Built, and replaced: the commit "Prefetch a request's topic, name and subscription by where they were last seen". It gained about a fifth. |
| **Batches, prefetched in passes, over smaller structures** | Chosen. It also serves the messages that are not ordinary. |

## What there is

- **Batches** (`lane/src/shards/batches.rs`, `topics/src/prefetch.rs`). Small sends, acks and grants wait for up to 31 others of their turn, and never past any other input. Each pass follows the pointers that the last has fetched. Prefetching changes no value, so a mistake in it costs only time.
- **Smaller structures.** Holes between acks, parked entries, a read and the cost of batches each have a box that a subscription which keeps up lacks. Key_Shared counts its keys only after its consumers have changed, or an entry was parked. A topic's first four names and subscriptions are found without a further pointer.
- **Short cuts**, each made of the rules that the long way uses: `Names::accept_flat`, `Dispatcher::send_flat` and `Subscription::ack_flat`. Each asks `probe::takes_flat_path`, which is a constant in a release build. The metrics `flat_published_messages`, `flat_delivered_messages` and `flat_acks` count them.
- **A small commit** is made in the lane's own buffers.

A new kind of entry, such as one of a transaction, stays off the short cuts by one more clause in `is_plain`. New state of a dispatcher belongs in a box, and in `is_flat`.

## How we know that both ways agree

`--compare-paths` runs a seed with the short cuts off, on, and taken at random. It fails unless every packet arrives at the same time and every command is the same. `make soak` does that for every seed. Four bugs are
planted in the short cuts. Before the batches were added, 400 seeds also gave the digest of the build before this work.

The batches cannot be compared so: a request that waits is answered some microseconds later, and the seed then takes another course. They are always on, and the promises' checks judge them.

## Wrong guesses

- **That what a send prefetches is still there at its confirmation**, a few milliseconds later. On a busy machine it was not.
- **That the number of lines is the cost.** It is the number of trips.

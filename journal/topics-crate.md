# Taking Pulsar out of the topics

**Verdict.** The topics take typed requests and emit events, and know no wire protocol. **This stands.**

## The problem

At `fefbf64`, a shard's topics were one type with 114 methods in 20 files that imported each other in a circle. They took Pulsar's
commands as input and built Pulsar's commands as output, error codes and each client's quirks included. A producer was found by
walking a B-tree for every send. Attaches waited in two lists, with two sets of rules for ending the wait. An operator's request that
somebody forgot to list would have fallen into a `_ =>` arm that deleted the subscription. An independent audit found all this, and
transactions, compaction and a second protocol would each have made it worse.

## The boundary

Only the last option in each table was built. The others were only reasoned about.

| How events leave | Verdict |
|---|---|
| Each call returns a list of effects | The plainest to test. But a delivery borrows its body from the cache, so a list would cost a reference count for each consumer. And dispatch must ask whether a connection is congested between two deliveries. |
| A trait with a method for each event | Fourteen methods, and a reply that waits for the log would need an enum anyway. |
| **A trait with one `emit(Address, Event)`** | Chosen. An event that borrows nothing can wait in the log's queue as it is. Once `emit` is inlined, each caller keeps only its own arm. |

| How a request finds its topic | Verdict |
|---|---|
| A map from the client's id, in each shard | What there was: a second search, after the session had done one. |
| A slab in each shard | One live attachment at a high index pins the slab's peak size, and a tenant could leave such a peak in every shard, outside any budget. |
| **One slab for the lane** (`slotmap`) | Chosen. Its size follows the lane's budget for attachments. A handle's generation also replaces the serial number that told two attachments with one id apart. |

A session must still turn the client's id into the handle, since that id is all that the wire carries. And after the topic is reached,
deduplication still looks its producer's name up in a small B-tree, four times for each message. That is left for the work on speed.

| Who holds an attach that must wait | Verdict |
|---|---|
| The topics answer "not yet", and only the lane holds and retries | Deleting a topic, and taking it by force, must end other attaches' waits at once. Each would need a message back to the lane. |
| **One `Waitlist` for each shard, which the lane keeps and lends to the topics** | Chosen. There is one type, one charge, and one way for a wait to end when its client closes or repeats it. The lane ends the waits for the shard, the catalogue and pattern consumers. The topics end those for rivals. |

Client families became four neutral `Habits`, such as "counts its reconnections". Refusals are a kind and a sentence.

## The inside

A topic is its `Entries`, `Producers` and `Subscriptions`. A shard is a `Table`, a state `Writer`, a `Pending` queue, its `Reads` and an
`Agenda`. The writer and the agenda used to keep flags inside each topic, and now keep their own lists. An operation such as a publish
touches five of these, so it cannot be a method of any one. Operations are functions of the shard, in a file each, and `Topics` only
routes to them. The parts of a topic still have public fields, which the state ledger's loader writes directly.

## What it costs

Instructions for each message, by callgrind, with the tests' rig (`pulsar/src/tests/costs.rs`). The rig has a new cost of its own after
the split: it looks up the handle, as a session does. Before, the session's lookup was outside the measurement.

| Code | A usual shard | One hot producer | Published, delivered and acked |
|---|---|---|---|
| Before (`fefbf64`) | 7,067 | 4,482 | 6,346 |
| Split, with nothing tuned (as in `43a0b86`) | 7,386 | 4,729 | 7,170 |
| With the changes below | 7,050 | 4,410 | 6,223 |

I had guessed that the handle would pay for the translation. It did not: in this rig the B-tree had at most 126 keys, and the split cost
4% to 13%. Each request was now built twice, and small functions had stopped being inlined across the crates. Inlining `parse` and `emit`
won back part of that. The rest came from shortcuts that the old code could have had too: a cursor with nothing above its floor searches
nothing, nor does a subscription with nothing parked, and a flush with no commit due does not enter the writer.

**The code got longer, which it was meant not to.** Without comments, blank lines and tests, the topics and their lane had 12,099
lines. The boundary (`b318d82`) added 501: every request and event is now declared once and translated once. The split into owners
(`43a0b86`) added 349 more, of which 145 are imports.

## Is the behaviour the same?

The simulator's whole traces were compared, seed by seed, with its balancer drill off.

- Across the boundary, 148 of 200 were identical, and 50 more had the same number of events and differed in the wording of errors, because
  the two waiting lists had each had their own sentences. In the other two, a client closed an attach that was waiting for the catalogue.
  That close is now answered after a barrier like every other, and was answered at once before.
- That comparison needed one line patched in, which gives an emptied waiting list's memory back at once. Without it the lane visits the
  shard once more, and some frames leave in another order. That was enough to lead the balancer's drill into
  [a defect of its own](bugs/noise-moved-a-shard.md).
- Across the split into owners, 100 of 100 were identical, apart from the names of types and settings.

One more difference is known from reading. A send that asks for an unsupported option before its producer's attach has been answered
now gets an error, where it was only dropped.

## Generations stay in `entries`

Transactions will hold consumers back before a topic's end, and compaction will leave gaps in what a read brings. So a caller now says whether it means the *stored* end or the *readable* one, which are
still equal, and takes each entry's offset from the read (`entries/fetched.rs`). A link's generation is private: retention asks whether a ledger is open, and where the chain would begin without it.
`state/`, and the housekeeping that asks for rolls, still know generations, because they work on the shard's and not on a topic's. The digest of 1,000 fixed seeds was the same before and after.

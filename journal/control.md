# A protocol borrows the lane, and `control` takes the decisions out of the drivers

**Verdict.** A `lane::Server` holds a lane and one or two protocols, and `lane::turn` has a turn's order for the broker and the simulator. Standing aside, the limits' lease,
growth and deletion are in the core crate `control`, and the simulator runs them under faults. That found two bugs in growth within minutes. **This stands.**
`cargo test -p sim --test control` runs the drills and their planted bugs.

## The lane

`pulsar::Server` owned the lane, so no second protocol could reach it. Lending it is not enough: whatever one client asks may have the lane tell another something, in the other protocol.

| Option | Why not |
|---|---|
| A crate above the protocols, with an enum of their frames | The turn would still need a trait, and every test of a whole lane would wrap its frames. |
| Each protocol's way out forwards what is not its own | Each would have to know the other. |
| **The lane is lent only together with a way out to both** | The second protocol is a type. Where it is absent, its tests compile to nothing. |

A connection begins with the first protocol, and passes to the second if that recognises its first bytes. A door still greets only Pulsar's clients. The 1,000 fixed seeds kept their fingerprints.

Under callgrind, `standalone`'s lane took 25,943 to 26,206 instructions a message before the change, and 25,853 to 26,594 after it, in four runs each (100 topics, three subscriptions, no link-time optimisation).
That varies with the batches. The functions that changed, from the read to `Lane::request`, took 783 before and 708 after.

## Standing aside

Three loops of tasks, each with its own calls, became one machine with one look a second. The rules for storage now need six looks, and not twelve of half a second.
An outage of storage used to ask every other broker; a look asks four, and the one that was better off last time, so that an unlucky draw does not bring the shards back.
Random faults last 10 s at most and seldom get that far, so three drills hold a cut for longer.

## The lease

A simulated operator writes the limits again, and waits as the admin API does. From then on no owner may hold a lease for an earlier version.
Random faults caught neither planted bug in 3,400 seeds, because the wait for the brokers alone nearly covers the seats' word. A drill in which the seats hear late catches both.
The simulated operator waits for every running broker. The real one waits for those that are listed, so it could miss one whose etcd lease has ended within 3 s of an answer from etcd.

## Growth and deletion

They are `async` functions over a trait of nine calls, with no runtime. Written out as enums they would have been a rewrite of code that guards against losses, at several times the length.
The price is that a reader of the core meets `async` there, and a boxed future for each call. The simulator polls them, delays their calls, lets some arrive seconds after they were given up, and kills their brokers.

It found [two bugs of overlapping growths](bugs/overlapping-growths.md), in one seed of 600 and one of 2,400. A drill that repeats each growth at another broker, and makes authors slow at single steps, now finds their planted forms.

What it does not cover: no client uses that topic, so holds, bookmarks and the wait for brokers to hear are left to the cases. A call to the catalogue is one step there, although it may be several transactions. Skips are still decided in `admin-api`.

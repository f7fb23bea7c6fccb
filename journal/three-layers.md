# Three layers of a broker

**Verdict.** A broker is three crates, `pulsar`, `lane` and `topics`, and each calls the one below with typed values. **This stands.**

**The problem.** One crate, `shard`, held all that a broker decides. An independent audit counted what that cost. `Lane` had 70 methods in
12 files that imported each other in a circle, and Pulsar's commands were sent from 16 files. Pacing and throttling were decided in the
driver, where the simulator could not run them, and [one bug](bugs/throttle-answered-for-the-client.md) had come from just there. The
timeouts of failover were constants whose relations were only in comments. A faster publish path, new rules for pacing and health, and a
second protocol would each have made this worse.

**What we chose.** `pulsar` knows sessions, tokens, error codes and clients' quirks. `lane` knows ownership, failover, links, balancing,
pacing and admission. `topics` knows what a message means. Each calls the one below with typed values, and hears back through one trait.
The rules themselves were moved and not changed. [The architecture](../docs/internals/architecture.md) follows a message through the three.

## Options

Only the chosen option of each row was built. The others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the lane answer? | Through a trait, `Protocol`, which is inlined. A delivery is encoded straight into its socket's buffer. | A queue of events for the protocol to drain. Each delivery would be stored and read again, and its body's count raised. |
| Who keeps the routes from a producer's id to its topic? | The lane. | The session. That saves one index, but the lane would have to call upwards whenever a shard is lost, and a second protocol would repeat it all. |
| How is a route found? | The connection by index, then one probe of its own hash table for the id. | An array indexed by the id. Clients choose their ids and count them across all their connections, so the ids are sparse. |
| How does the simulator run pacing? | Both loops call one `Traffic`, which returns verdicts. | One event loop that is generic over sockets. It would cover more, but the simulator carries frames and not bytes. |
| Where is the rule for gathering deliveries? | In `budget`, with its state inside each connection's buffer. | In `lane`. It would need a lookup for every delivery, or `transport` would depend on the lane. |
| Which timeouts can be set? | Four, from which the others follow in `ledger/src/timeouts.rs`, and three for clients and the balancer. | One key for each of about forty constants. Most combinations of them are wrong. |

## What a message costs

`crates/checks/fuzz/src/costs.rs` has 64 producers each send a 256-byte message a millisecond to its own topic, with one consumer each and
one storage node. The figure is the instructions for one publish, its delivery and its ack, from the decoded frame to the encoded reply.
It leaves out the decoder, the storage node and the driver, so it says nothing of the calls into `Traffic`.

| Commit | | Instructions a message |
|---|---|---|
| `7303d5f` | Before any of this | 11,824 |
| The parent of `861c478` | The topics have their own crate, and the dependencies are newer | 12,199 |
| `861c478` | `lane` and `pulsar` | 12,132 |
| `e04861a` | After [the topics' own savings](topics-crate.md) | 11,344 |

About 4,000 of each figure are the test's own: it encodes every reply into a new buffer, under a counting allocator. So this split saved 67
instructions, which is nothing much, and the rest is the topics' doing.

To repeat it, build with `cargo test --release -p fuzz --lib --no-run`, and run that program with
`--ignored many_rounds` under `valgrind --tool=callgrind --toggle-collect=fuzz::rig::Rig::input --toggle-collect=fuzz::rig::Rig::flush`. Do so with
`ROUNDS=500` and `ROUNDS=1500`, and divide the difference by 64,000. For the earlier commits we copied the file in.

**The one copy.** The decoder copies a send's body out of the socket's buffer, because the next read overwrites that buffer. This is one
allocation for each send. The log, the tail cache and the deliveries share that copy by counting references, and its bytes are copied again
into the output buffer of each storage node and consumer. From the decoded frame to the append, a steady stream of sends allocates nothing,
and a test holds that. The flush does allocate: its frames for the storage nodes, and for each message the small header in which
`Bytes` counts references, when the body is first shared. So a message costs two allocations in all, and neither is on its route.

## How we know that nothing changed

The simulator is deterministic, so a refactoring should leave each seed's run as it was. With the timeouts derived (`b19da45`), 400 seeds had
the same total of events and entries as before. With the crates split, 399 of 400 seeds each had the same counts. In the other, an isolated
owner closes its clients in the order of their connections and no longer in the order of a hash table.

One answer did change. A request for the empty schema version, which the Go client makes, always got the same reply. It now gets it at once,
without a question to the catalogue.

Moving the throttle into the simulator (`91030f9`) changed the seeds once, as it had to. Three seeds in ten, drills aside, now pace their turns,
gather deliveries and run out of time slices. They are told that a request takes milliseconds and that a few requests a second are a busy
lane, since simulated clients send little. `crates/checks/sim/tests/traffic.rs` shows that each of these branches is reached, and 20,000
fresh seeds at `861c478` broke no promise. The
simulator does not run the sharing of input and output buffers, which counts bytes. `tests/scenarios/hostile.rs` covers that with real sockets.

One of those branches, a tenant that has used up its time slice, was so rare that we made all simulated clients one tenant and gave the test
500 seeds in place of 200. A review called that looser, since time was then never shared between tenants. Both are as before again, and
requests may instead cost up to 30 ms. The branch is still rare: 2 of the first 200 seeds reach it.

## What we guessed wrong

- **That the code would get no longer.** These steps added 770 lines to the shipped crates, comments and tests aside: 198 for pacing and
  admission, 138 for the timeouts and 434 for the split. A part that owns its state needs a constructor, accessors and arguments, where a
  method of one big type needed none. The broker's driver went from 1,511 lines to 1,091, and `Lane` from 70 methods to 36.
- **That our first measurement was complete.** Of two wildcard patterns for callgrind, only one took effect, so the figures left out the
  flush and with it every delivery. They hid a rise of 3%. The call tree showed it, with all instructions under one function.
- **That the old path allocated.** The test of allocations passes at `7303d5f` too. It guards the path, and is not a gain.
- **That a connection's id could simply be an index.** The driver can give a closed connection's slot to a new one before it has reported
  the close. So a new connection in an occupied slot now counts as that report.

## What a whole cluster spends

Processor time for each message, in microseconds, with the yardstick's traffic on 8 server cores of an otherwise idle machine. Each pair of
commits was run alternately three times, on a machine of its own, so compare only within a pair. Every message was verified.

| Change | Messages a second | Before | After |
|---|--:|---|---|
| Fingerprints, stored times and budgets (`89e4350` to `313d1e5`) | 40,000 | 81.2, 81.9, 86.0 | 86.5, 94.2, 98.0 |
| | 100,000 | 44.9, 56.5, 59.7 | 55.3, 57.8, 64.3 |
| The split, with newer dependencies (`313d1e5` to `8dfcd4d`) | 40,000 | 83.3, 83.9, 87.7 | 85.6, 80.9, 84.9 |
| | 100,000 | 53.5, 55.4, 55.8 | 49.1, 48.4, 50.8 |
| Both (`89e4350` to `8dfcd4d`) | 40,000 | 82.5, 84.5, 87.7 | 77.9, 97.1, 88.9 |
| | 100,000 | 43.3, 57.5, 55.2 | 49.9, 62.6, 60.9 |

The split costs nothing that shows. We do not credit it with the gain at 100,000, since storage got cheaper too and the allocator changed
in between. The three comparisons do not add up, because the machines drift by as much as the changes. The direct one says that true
receipts and bounded tenants cost about a tenth more at 100,000 a second, and it says so in all three of its pairs.

# The admin API: forward, and refuse what would not be honoured

**Verdict.** Any broker forwards a request to the topic's owner, and does not redirect.
**The section "Nothing is accepted unread" is superseded** by [what to refuse](refusals.md), and the last by [one gate](control-work.md). The rest stands.

**Problem.** Tools and test suites call Pulsar's admin API, which has hundreds of endpoints. Most set things that we do not have.

**Reaching a topic's owner.** Pulsar answers 307. We forward from broker to broker instead, with the node's certificate. A request
about a partitioned topic needs many owners anyway, and a caller then needs to reach only one broker. The owner passes nothing on, so
stale views cannot make a loop. The first version asked partitions one after another; now 16 at a time. With 1,000 partitions on two
brokers, stats took 0.17 s and a new subscription 0.26 s, or 2.0 s when the shards had to be claimed first (one run, busy machine).
A question waits 3 s for a frozen owner and is then asked again. A change is never sent twice: it ends in 503, "may or may not".

**Settings that we lack.** Storing them and reading them back would pass many more tests, and an operator would believe in a rate
limit that does not exist. They answer 501. Not 404, which tools report as a missing topic. The exceptions are requests that are
already true: a persistence of no more copies than we keep, and the one cluster under any name.

**How we checked it.**

| Against | First | Now |
|---|---|---|
| Pulsar 4.2.4, the same 129 requests (`scripts/compare-admin`) | 84 alike | 116 alike |
| The 86 tests of Go's `pulsaradmin` | 24 pass | 34 pass |
| The OpenMessaging benchmark's Pulsar driver, unchanged | runs | |

The benchmark ran for a minute: 10 topics of 16 partitions, two subscriptions, 10,000 messages a second, no errors and no backlog.

Of the 13 answers that differ, five are the type of a subscription without consumers. The others are in `docs/admin.md`, or are
Pulsar's quirks, such as an open ledger that always has 0 entries. Of the 52 Go tests that fail, 40 meet a 501, nearly all for offloading,
rate limits, quotas or dynamic configuration. The other 12 want more such policies, timestamps and addresses in stats, `null` for
an unset policy, a subscription made by peeking, or Pulsar's own wording. By their names, about 15 of those that pass need no server.

**What we guessed wrong.** That the official Java client's tests were enough. They passed while "keep for an hour, size 0" deleted
everything (`bugs/retention-of-size-zero.md`), lifting a quota by age lifted the one by size, and a new namespace ignored the backlog
quota that it came with. A test checks what its author thought of. Pulsar's refusals showed what its users had got wrong.

**A topic's own retention** is a record beside its namespace's, in what every broker watches. Keeping it in the state ledger would
spare the watch, but a partitioned topic would then need every owner to be up, and a copy for each new partition. The price: each lane
holds an entry for every topic that has one.

## Nothing is accepted unread

**Problem.** "Refuse what would not be honoured" held for routes, but not within them. An independent audit created a namespace with
`encryption_required` and stored plain text in it ([the bug](bugs/policies-accepted-and-ignored.md)). The figures above are from
before this change.

| Option | Outcome |
|---|---|
| List Pulsar's fields, and refuse those that we lack | Only reasoned about. It is how the bug came about: the list is wrong again at Pulsar's next release. |
| Refuse every name that we do not read | Tried as a patch that was not kept. At least 8 of the 18 scenarios in `Admin.java` fail, on parameters that nobody chose, such as `replicated=false`. Java sends 21 fields with a namespace that has no policy. |
| **Refuse every name that we do not read, unless its value asks for nothing** | Chosen. Those scenarios pass, and so did some 60 calls of Go's `pulsaradmin`, run once by hand. |

It is a property of the types. The crate's own `get` and `post` take only handlers whose arguments report unread names, and they check
the query and body of a handler that has none. A field that is declared and never read fails the build as dead code. No number counts
as asking for nothing, because 0 is "no limit" in one policy and "at once" in the next; such values are listed by name. The price is
that a misspelt field whose value is `false` passes.

A namespace is created with its policies in one transaction. Before, it was created, changed step by step, and removed again on an
error, so a client could slip in between. Setting `encryption_required` also waits until each running broker says that it has seen it.
Without that, the 204 would race the brokers' watches.

**What we guessed wrong.** That recording one call of each Java method would show all that the client sends. It serialises whichever
message ID object it is given, so a batched message's ID came with `ackSet` and `originalBatchSize`, and was refused. Go sends
`"true"` in quotes for this one policy. Only the real clients showed either.

## Each namespace has its own turns

A limit on the size of bodies and on concurrent handlers would have been simpler, but an answer outlives its handler. With the turn
released at that point, a caller that never reads is never slowed. So the answer's bytes own the turn, and a question to a lane or
another broker keeps its own turn after the caller has hung up. With 150 connections that peek at a 5 MB message and never read,
standalone's memory peaked at 237 MiB, from 112. With the turns set too high to matter, it reached 1,031 MiB (one run each, debug build).
There is no limit across namespaces, since a token names only a few.

# Running the clients' own test suites

**Verdict.** The clients' own suites find what ours do not, so they are one command with a list of expected failures. **This stands.**
Repeat with `make client-suites`.

**Problem.** Our client tests were written beside the broker, from the same reading of the protocol. They
all passed. They could not show what we had not thought of.

**What we did.** We ran the suites that ship with the Go, Python, Rust, C++ and Node clients against `ledgerline standalone`,
about 1,270 tests. [The counts are below](#the-run-at-23ae033). None of their code is
here; each fault got a small test of our own.

**What they found.**

| Found | By |
|---|---|
| Equal message ids in two topics hid messages from ack timeouts ([bug](bugs/equal-ids-in-two-topics.md)) | C++ |
| Any `http://` service URL crashed Python: its parser needs a TLS URL in the answer, even an empty one | Python, C++ |
| Message ids lacked their partition | Python, C++ |
| A renamed Avro record was refused. We had followed the specification; Avro's own decoders ignore the name | Python |
| Go could not decode the schema of plain bytes, since it asks what the empty version means | Go |
| A delayed message came 12 µs early: clients round the time down to a millisecond | Go |
| A producer that took a topic by force left the queued ones waiting | C++ |
| A consumer of several topics got different keys of each, since our hash took in its id as well as its name | C++ |
| Partition counts come in quotes | Rust |
| No non-persistent topics, termination, peeking, holding quotas, or clients' labels in the stats | all |

Kafka's clients came later. Of the 61 tests of librdkafka's that passed against Kafka behind a proxy with our calls, 60 pass here. Of franz-go's 21, 17 do. The five that fail want what the proxy passed on from Kafka itself: a topic's own `max.message.bytes`, compressed batches in a fetch, and a compacted topic's refusal of a record without a key.

Java's suite needs Pulsar's own broker in its process, so we did not run it. Instead 42 scenarios of our own printed what they saw
on Pulsar 4.2.4 and here, and we compared the two. Two differences were faults: a reader's key ranges were ignored, and so was
Key_Shared's permission to deliver out of order. The rest are listed in the guide.

## Choices

**Non-persistent topics are ordinary topics that forget.** Their subscriptions are readers that start at the end, and their
retention is a minute or 64 MiB. That took about 40 lines. A true path that skips storage would be faster, but it needs its own
ids, barriers and failover, for a feature that our users' main job does not use. Rejected by reasoning.

**Two Key_Shared consumers take a half of the hash range each.** With three or more, each slot goes to the highest hash of slot and
name, which moves the fewest keys. That rule put three keys on one of two consumers in a quarter of all runs, and two of three Go
tests failed in our first run. Halving costs one larger reshuffle between two and three consumers: two thirds of the keys move
instead of one third. Cutting ranges by order of arrival would be even for any number, but keys would move at every failover.

**A namespace still need not exist.** Five tests expect a refusal. But a team that changes only its service URL has created no
namespaces here, and would be refused everything. Tokens already catch a misspelt name.

**We did not slow standalone down.** Three C++ tests assume that two synchronous sends never share a millisecond. Ours do, and those
tests failed 6 of 30 runs. Spacing the syncs 1.5 ms apart changed nothing (7 of 30), since a lone append never waits, and we
stopped there.

**Two wrong guesses.** Our notes said that ledger ids need not be unique across topics. No line of the protocol needs it. The clients'
maps do. And our guide told pulsar-rs users that a 1 s keep-alive would get them off a frozen broker. We tried it, and it failed three
times in three: the topics had their new owner after 2 s, but the client only logs a failed ping, and 4 of its 9 consumers never
moved. No broker can mend that, so the guide now says so, and only Go's test of its settings was kept.

## From a run by hand to one command

We had run the suites once, by hand. Refusals that were added later then broke seven of their tests, and we did not notice
([what to refuse](refusals.md)). With those mended, 1,194 of 1,277 pass. The build before the refusals passed 1,165, but most of the
gain is in how the suites are run, and none is a better broker:

| | Tests |
|---|--:|
| Before the refusals, run by hand with standalone's defaults | 1,165 |
| Rightly refused since: a limit on producers, which used to be accepted and ignored | −1 |
| The largest message that the suites configure for Pulsar | +10 |
| The host name that they configure, `localhost` | +4 |
| C++'s tests linked with one copy of its library, and not two | +3 |
| pulsar-rs 6.9.1, which has the earlier 50 tests and more. The crate 6.8.0 has only 45. | +13 |

**Each test gets a standalone and a network namespace of its own.** The suites have Pulsar's ports written into them, so one shared
server was the obvious way. But there tests that ran at once collided on topic names. A standalone starts in a fraction of a second, and
a namespace also keeps the tests from calling hosts on the internet. The price showed in Rust's suite, where one test
asserts that an ID from a global counter is above zero, and so fails when it runs alone. That suite runs as one process.

**Nothing is tried twice.** A second try would hide a race of ours as well as one of theirs. A test with a known race is listed as such,
with its cause.

**The C++ suite is not fetched or built by the command.** No registry has it, and its build needs a dozen system libraries.

## The tests that the rules for chunks cost

We ran the suites of Go, Python, pulsar-rs and C++ again after the fixes for chunked messages and reconnections. Four tests that used to pass then
failed. Each builds chunks by hand, through functions that an application cannot call.

Two of them pass again. They give each chunk a publish time of its own, and the time is what [tells a namesake's chunks apart](bugs/chunked-message-acknowledged-with-a-chunk-missing.md).
That rule now holds only for a chunk whose uuid begins with its producer's name, as every uuid does that a client has made.

The other two stay listed. They look for a first chunk inside the consumer, while the last has not been sent. But [a message's chunks now go out together](bugs/chunks-delivered-one-by-one.md),
so that no client is left with a part. Go's also demands that a message whose chunks were all acknowledged is never received.

A fifth, Go's `TestResendChunkWithAckHoleMessages`, failed in one run of two. It acks a message, and at once sends a chunk whose number is impossible. Go is
refused with a code that makes it reconnect, since the usual one would end its producer for good. An ack that still waits to be sent can be lost then.

## The run at `23ae033`

The figures are from one run at that commit, except Node's. **Node's suite has not been run since the fixes that followed `e6206ed`**,
because its client's binary could not be downloaded. Its column shows the last run before them.

| | Go 0.21.0 | Python 3.13.0 | pulsar-rs 6.9.1 | C++ 4.2.0 | Node 1.18.0, not run again |
|---|--:|--:|--:|--:|--:|
| Tests | 343 | 173 | 63 | 614 | 84 |
| **Pass** | **311** | **160** | **63** | **580** | 77 |
| Need the suite's own certificates or passwords, Docker or the internet, or are turned off | 22 | 10 | | 26 | 3 |
| Need transactions, compaction, a limit on producers or enforced schemas | 9 | 2 | | 3 | |
| Expect another answer | | 1 | | 3 | 4 |
| Forge chunks through the client's private functions | 1 | | | 1 | |
| Lost a race inside the client, and use no broker | | | | 1 | |

Eleven listed tests have a race and only sometimes fail. C++'s `testCache` has the same race and is not listed: on a busy machine it failed 25 times in 300, with no server running.

## The run at `dbfafe4d`

Go passed 316 of 343, now with its tests of transactions; Python 159 of 173; pulsar-rs 62 of 63; and C++ 582 of 614. Node's client could still not be downloaded.
Six tests had begun to fail, each through a choice that we keep. Five assert that entry numbers rise by one, where ours [rise by four](spaced-ids.md). One publishes to a topic whose name ends in `*`, which is now a feed's.

# Workarounds behind hooks, and a subscription in parts

**Verdict: each workaround for a client is one file below the subscriptions, which is told what has happened and says what to do. What it keeps of a consumer is in one box, which goes when it has finished. It stands.**

## The problem

497 commits of fixes had put each workaround where its bug showed. To follow one publish, a reader had to pass a dozen of them, and nothing said which client a line was for. They cost little time, about 270 of a lane's
25,000 instructions for a message. But a flat path for ordinary messages needs one test for "nothing unusual is going on", and there was none.

| In `topics` | `dafac1f` | After |
|---|--:|--:|
| Lines of `publish`; of `judge`; of `published` | 143; 116; 44 | 41; 16; 24 |
| Lines of `flow`; of `emit` | 60; 59 | 15; 41 |
| Lines of `apply_ack` | 99 | 28, and 35 in the subscription |
| Lines of `admit_consumer` | 126 | 53 |
| Fields of `Consumer` | 45 | 16, and 11 in its quirks, of which one is the box |
| Fields of `Subscription` | 31 | 15 |
| Methods of `Subscription` | 107 in 9 files | 43 in 6 |
| Files outside a folder of quirks that read a habit | 21 | 0 |
| Largest file | 816 | 470 |

The code grew, since each part has its imports and its accessors, and each workaround its heading.

## Options

- **Move them into `pulsar`.** Most need a cursor, or must survive a takeover. Those that need only a connection's commands are there, in `pulsar/src/quirks/`.
- **A trait object for each client.** Releases of one client differ, and several clients share a fault, so the habits would come back as fields. It also costs a call for each hook.
- **A flag for "this client has habits".** Every stock client has some, so no real consumer would ever be ordinary.
- **Hooks that take the shard.** That is the least work, and was the first plan. But the operations call the hooks, and the hooks would call the operations, which the test for circles forbids.
- **State machines that return a verdict.** Chosen. `Grant`, `Progress`, `CountCheck` and `Welcome` are such verdicts. The price is that `Cursor` and `Places` had to move below them.

## What is ordinary

A consumer is ordinary when `ConsumerQuirks::is_watched` is false. Java's is from its first ack of a new entry, and Go's two minutes after its attach. These never are: Go's after a seek to an ID, and a reader that has
returned behind a message that it had taken. A send is ordinary when `is_ordinary` in `deduplication/judge.rs` holds, which it never does for a client whose count is followed under Pulsar's deduplication.

Three things run for every delivery without a test, because they are only stores: the time of the last delivery, the end of what has been sent since a seek, and that something has been. The size limit and the terms of a batch are
compared each time.

## How we knew that nothing changed

Each step below passed the tests of `topics`, `pulsar`, `lane` and `fuzz` unchanged, left the golden files alone, and gave its parent's digest from `make fingerprint`, which covers when each packet arrived where in 1,000 seeds.

| Step | Digest before and after |
|---|---|
| `pulsar/src/quirks/`, and the judging of sends | `7170a1762b9333db` |
| `Subscription`, and the consumers' workarounds | `3310dc44a7ca3ed1` |
| `publish`, and the producers' workarounds | `5724803eed59a3b4` |

Two later commits, of the new names and of the files in `quirks/consumer/`, passed the tests, but their digests were not compared.

Callgrind counted the instructions of a message through the `fuzz` rig's `many_rounds`: 15,536 before `Subscription` was split and 15,503 after; 15,545 before `publish` was split and the names were changed, and 15,764 after. So this work made nothing faster, and its last step cost 1.4%.

A subscription was charged `size_of` itself, so any change of its layout would have changed refusals. It now has a fixed price. The simulator never announces C++ or Python, so only `pulsar`'s tests speak for their workarounds.

## One hook for each event

The operations later asked several questions for one event, and had to know their order. These now ask once, and carry out a verdict. Each step left the digest of 500 seeds as it was (`af0dc2f767adf39f`), and by then the simulator had a client for C++ too.

| Event | Hook | Verdict |
|---|---|---|
| A lookup, a takeover, a lost door | `LookupHolds`, which replaces two public fields of the shard | `LookupHold` |
| A grant of permits | `Subscription::on_grant` | `AfterGrant` |
| An unload; the review of departures | `on_unload`; `review_departures` | `Unloading`; `Departures` |
| A request to seek; the cursor's move | `on_seek_request`; `on_cursor_move` | `SeekTerms`; `Parting` |

None of these is on the path of an ordinary message, so no instructions were counted. A delivery, an ack and a consumer's admission still ask several questions each.

## Not shown

`make audit WORKLOAD=broker-crash` ran once with the hold after a crash, at a load average of 95 to 127 on 32 cores. It kept the promises and **missed its limit** of 1 s: the longest stall was 3.96 s and began before the kill, and the kill's own was 2.87 s. The auditor itself lagged by 2 s. No publish took the hold's 4 s, but only a run on a quiet machine can show that the limit is met.

## The waits that remain

`make calls` times them beside Pulsar. Each was read again for evidence that could end it sooner, and none was found that loses nothing. No shorter form was built.

| Wait | Why nothing on the wire ends it |
|---|---|
| Java, 200 ms before a seek and 400 before an unload | A pong comes from the thread that reads, and the loss is in the one that sorts. Only an ack shows that a message is sorted. |
| Java, 750 ms after a seek in several partitions | The other partitions' answers come from other brokers. Only newer releases grant permits when all have come. |
| Go, one entry for each round trip after a seek to an ID | A crash can come at any moment, and any entry that is then queued moves the client's start past the one in its hand. A spare ID cannot help: it would have to lie above the next entry's. |

# One owner for the cursor, and one list of what is saved

**Verdict: only `settle` and `rewind` move a cursor, a topic's busy parts are listed once behind the trait `Saved`, and two checks watch what is saved. This stands.**
The code is in `topics/src/subscription/{progress.rs,dispatcher/settle.rs}` and `topics/src/state/{saved,parts,write,audit}.rs`.

## The problem

Most of the losses that tests had found were in `topics`. There, 34 calls in 17 files moved a public cursor, three of them past its dispatcher, and to count a drop was a separate call that each had to remember.
Commits and snapshots each had their own list of a topic's parts, and nothing checked that an operation had marked its topic as unsaved.

## First, the guard

`make fingerprint` hashed only when each packet arrived where, so a refactoring could have changed an ID or a saved record unseen. It now hashes the bytes of every command, message, stored entry and letter too.
The planted bug `skip-subscription-id` changes nothing but an ID in the state ledger. It keeps the old half of the fingerprint, and changes the new one.
The metadata's records are not hashed, since the simulator does not encode a watch's news.

## The cursor

| Option | Result |
|---|---|
| A private field and an accessor | Not built. It would have changed 170 lines that only read, and the subscription's own files could still have moved the cursor. |
| A wrapper that derefs to a read-only cursor, in one file with `settle` | The compiler then lets nothing else move it. But that file and the dispatcher's `Parts` import each other, which the test of the structure forbids. |
| **The same wrapper in a file of its own** | Chosen. The compiler keeps all code outside `subscription` out. Inside, only `settle.rs` calls `movable`. |

`settle` takes a span and a cause, and is inlined so that each caller keeps its own arm. A drop cannot be settled without its `Loss`, and an invariant demands that each is reported before the step ends.
Two counts are still made apart from it: a reset's, because a rewind follows, and a device's, because a message may be only a part of its entry.

## What is saved

A part has `changes` and `snapshot`. We meant to give it `apply` too, and did not: the records are one frozen enum, and a single exhaustive `match` shows that each is loaded, which a chain of parts that each try a record would not.
The snapshots' order was first made that of the commits, in a commit of its own, so that the refactoring could keep the fingerprint.

The simulator and the topics' tests now check two things after each step.

- **A topic that is not marked has nothing to write.** Two parts say that they are lazy: the sizes that a read has taught, and names that have only forgotten fingerprints.
- **A snapshot loads, and saves again to the same bytes.** Only a snapshot that is made in one slice is checked, which happened in 380 of 400 seeds. A long soak then showed that a span of the timeline which had been merged before it was saved was loaded as two, and merged again only by the next load. We first took that for a late expiry, but the merge was within the promised bound. It is now loaded as one.

The first check found [five changes that nobody had marked](bugs/changes-waited-for-another-commit.md) in its first 400 seeds and 1,000 tests. One seed of the next 7,000 showed a reader's place that was noted as changed although it was not.

## Not done

The other fields of `Subscription`, `Topic` and `Shard` are still public. Rare changes are still made and recorded by two calls, and no check sees one that is made and never recorded.

## Costs

Instructions for each message in a release build, by `pulsar/src/tests/costs.rs` under callgrind. They include the test's own rig.

| After | Published, delivered and acked | Only published |
|---|--:|--:|
| Neither change | 9,199 | 6,384 |
| `settle` | 9,208 | 6,390 |
| `Saved` too | 9,236 | 6,391 |

The aim was no rise at all, and it was missed by 0.4%. By function, all of the rise lies in library code and in `Sharing::unlend`, which the compiler now inlines differently; no step was added to a message's path.
Asking it to inline `note_ack` too gave back 5 instructions, and was not kept. The fingerprints of 500 seeds were equal before and after each of the two refactorings.

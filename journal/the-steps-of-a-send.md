# The steps of a send, and one queue of receipts

**Verdict: `publish` and `admit_producer` are lists of steps, and what must wait for a producer waits in one queue. This stands.**

## The problem

`publish` had 71 lines and was entered again from three places, and `admit_producer` had 133. Five places held a receipt back. A check that knew of only some of them
[stored a message twice](bugs/a-receipt-before-its-pointer-passed-for-sent.md).

## The choice

| Mechanism | Now |
|---|---|
| Receipts that wait for a last chunk, or for a commit | Parts of one queue for each producer, in `log/receipts.rs`. |
| The receipt that waits for a feed's pointer | The same owner, but one slot for the shard. Every message of a feed passes it, and a queue would cost each a search and an allocation. |
| Withheld and muted receipts | They stay with the name and the connection. They are never sent, and that must outlive the attachment. Both are checked in the one file through which receipts leave. |

Most waits for a commit had already gone, since [a time to live no longer needs them](append-time.md#the-list-was-withdrawn).

## Figures

These are callgrind's instructions for each message in `pulsar/src/tests/costs.rs`, from a release build without link-time optimisation, one run each. They include the test's rig.

| Code | One hot producer | Published, delivered and acked |
|---|--:|--:|
| Before | 7,358 | 10,915 |
| The first cut, whose first step returned the metadata in an `Option` | 7,386 | 10,946 |
| With the metadata left in place, the steps always inlined, and one assertion only in debug builds | 7,330 | 10,904 |

The simulator's digest over 300 seeds was the same before and after the first cut. It was not taken again for the last row.

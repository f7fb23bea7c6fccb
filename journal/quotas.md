# Counting a namespace's topics while forty brokers create them

**Verdict.** A namespace's usage is kept in 32 counters, each charged in the transaction that it pays for.
**Partly superseded.** The 32 counters and the groups stand. The exactness and the defaults were replaced in [control work](control-work.md).

**Problem.** Nothing limited what a namespace could put in etcd, and an independent audit killed etcd with a token that could only
consume. A quota needs a count. But we had avoided any record that new topics share, because thousands are created at once.

## Options

Forty catalogues on one etcd created 50,000 topics in one namespace, 256 at a time each. Writes are entries in etcd's log, including
those whose guards failed. Each figure is from one run; the rivals and the measurement are in 1cc00d9.

| Way of counting | Exact | Writes | Requests |
|---|---|---|---|
| None, as before | – | 661 | 1,510 |
| 32 counters, one change to a transaction | Yes | 77,775 | 155,706 |
| One counter, up to 88 changes to a transaction | Yes | 12,574 | 25,742 |
| **32 counters, up to 88 changes to a transaction** | Yes | 935 | 2,466 |

Three catalogues created 400,000 topics under the default quota in 4,709 writes.

Two more were only reasoned about. *Asking etcd to count the keys* walks them all, is not atomic with the write, and cannot count
bytes or partitions. *Reserving a block of quota for each broker* needs no grouping, but a crash leaks the block, and a recount
cannot tell a leak from a block that is in use.

## Why it is exact

The record and its charge are one transaction, so the sum of the counters is always the truth. What needs care is the check, since a
writer sees the other counters as they were when it read them. Below seven eighths of the quota, a charge of at most 1/256 of the
quota guards only its own counter and counter 0. At most one such charge for each counter can land unseen, and the last eighth has room
for them all. Every other charge guards all the counters and writes counter 0, which also sends back any that was decided earlier.

So the last eighth of a quota is filled at the pace of the single counter, and so is a very small quota. We accept that.

## What we guessed wrong

Our first rule on paper was to skip the other guards whenever the charge is under 1/32 of the room that is left. That is not exact: a
writer can stall while the others use up the room in ever smaller steps. A second gap was a final refusal for a topic that another
broker had just created with the last of the room, so a refusal now reads the topic's record again first.

## The defaults

`topics` leaves room for the 400,000-topic runs. `schemaBytes` is as large as we dared: with 128 MiB of schemas etcd had 370 MiB
resident. Storing equal schemas once for a namespace would stretch that a long way, but needs a shared reference count, and was not built.
The quota is a record apart from the namespace's policies, because its administrator can rewrite those and delete the namespace.

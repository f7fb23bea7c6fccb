# A restarted node's denial is only doubtful

**Verdict.** A node that has restarted is never believed when it says that it lacks an entry. A takeover may wait for that. **This stands.**

## The problem

Recovery ends a ledger at the first entry that two of its three seats deny having. A node that was restarted on an old copy of
its disk denies, in good faith, entries that it once acknowledged. One honest denial more, from the seat that was merely slow,
and an acknowledged message is cut off. A node cannot tell by itself that its disk is old.

## Options

| Option | Verdict |
|---|---|
| Trust the disk, as BookKeeper does by default | Loses acknowledged entries. Kept as `Bug::DoubtfulIsSure`. |
| Publish a journal watermark to etcd every second | Not built. It misses a rollback within its interval. |
| **Never trust a restarted node's denial** | Chosen. |

A seat names the *incarnation* of its process. A denial is sure only from that very incarnation; any other counts only when every
seat of the write set has answered or is known to be gone. The same rule makes a restart a fence, so fences need no disk write.

## What it costs

If the owner dies while one seat is down and another has just restarted, the shard waits. It raises an alert that names the node
to bring back or declare lost. We prefer that to a guess.

## Wrong guesses, caught by the model check before any code existed

1. A recovery's substitute node could take over a seat. Reconciling then dropped that seat's confirmed copies. A substitute is
   now an extra holder.
2. "Qa seats say not fenced" was enough for a barrier. It passed in mid-roll, and on a disk that had forgotten its fence. A barrier
   is now an append.
3. With E > Qw, fencing only the write sets that the replies named was enough. An unfenced write set still passed barriers.

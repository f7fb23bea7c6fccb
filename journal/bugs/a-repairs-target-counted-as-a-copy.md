# The simulator spoiled a disk before the last one was made up for

**Found by** seed 42637600063533 at `649cfcc6`: an entry of a shard's state was on no disk. The fault was the simulator's.

**The trace.** The seed keeps two copies of each entry.

| At | What happens |
|--:|---|
| 2.09 s | etcd is lost, and so is s3, one of the generation's two holders. |
| 7.91 s | The rebuild seats s0, which has the generation, and s1, which has nothing. s1's pull meets a stalled connection. |
| 8.16 s | s0 is draining, so s2 copies its seat. |
| 9.50 s | The simulator finds two copies, takes s3 for made up, and empties s0. |
| 9.83 s | s0 holds no seat and has caught up, so the simulator rolls s2 back. That was the last copy. |

We printed each node's progress at the last two instants. s1 said that it was behind and had not caught up. So the cluster told the truth, and
[the manual](../../docs/operate/rebuild.md) has an operator replace no disk in that state.

**Cause.** `has_ack_quorums_on_disk` counted every disk. The two that it found were one seat's holder and its successor.

**Fix.** It counts only the record's holders. No check of the product changed. With that, the seed runs the same up to 9.50 s, empties s0 at 9.91 s, and passes.

**Test.** None of its own: it is a rule for faults, and the seed dies with its commit.

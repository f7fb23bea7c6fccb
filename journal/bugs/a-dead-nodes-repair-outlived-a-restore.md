# A dead node's repair reached the etcd that was restored after it

**Status.** Mended, in the simulator. The check was right about the state, but the simulator reached it by a delivery that a real network cannot make.

**Symptom.** At `e23c4ba`, the simulator's seed 42349700088490 with `--faults restore-metadata` breaks promise 1: "a holder is released, but s6 lacks entry 0 of ledger 1
of shard-0-generation-6". It is no regression: `c2a6fd2` fails with the same words at the same simulated time.

**Cause.** The trace shows this:

| Time | Event |
|---|---|
| 11.570 | `s6` has copied generation 6, to take the seat of `s1`, which is draining. The record is at revision 95. |
| 11.936 | `s6` is killed. No write of its has reached etcd since the copy. |
| 11.984 | `s1` is active again, and the repair is called off. |
| 12.312 | A new process of `s6` offers the copy. All four seats vouch, `s6` is released, and at 12.508 it rightly drops the copy. |
| 12.824 | etcd is restored to revision 97, where the record is that of revision 95 again. `s6` stops at 12.849, and stays down. |
| 13.076 | A rewrite of `s6` arrives that expects revision 95. It matches, seats `s6`, and releases `s1`. |

The trace does not show when a request is sent, so the rest is inferred from the code. The first process sent that rewrite at 11.570, when it was true, and the simulated
network stalled it for 1.5 s. (It stalls 3% of messages in this run, for up to 2 s.) The simulator [discards a rewrite that was held up inside etcd before a restore](../simulator.md),
but `ask` never marks one that is still on the network. A real request travels on a connection to one etcd process, which a restore ends, and here its sender was dead too.
It would take something like a proxy that keeps a dead caller's request and sends it to the new etcd. The product has no guard against that: a rewrite compares only the record's revision and value.

**Can an acknowledged message be lost?** None is reported lost up to the failed check, where the run ends, and `s1` has not dropped its copy. By reasoning, such a delivery
leaves the record naming one copy that does not exist, and may let `s1` drop a real one. The other seats keep theirs, so a loss should take a further fault before repair has made up for it.
That was not tested, and the real etcd client's retries were not examined.

**Fix.** A line of trace confirmed the inference: the rewrite left at 11.570 s with a delay of 1.506 s. The simulator now discards a rewrite that was on the network at a restore
if its sender had died by then (`Question::is_ended_by_restore`), and the seed passed. To discard every rewrite from before a restore would cure it too, but is too kind:
a living sender may still be connecting, and so reach the restored etcd.

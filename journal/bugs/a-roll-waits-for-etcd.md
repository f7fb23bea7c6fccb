# A roll that meets the loss of etcd waits for it

**Open, as the price of a right answer.** Nothing is lost, and the shard goes on as soon as etcd answers.

**Symptom.** If etcd loses its quorum in the milliseconds between a roll's probe and the answer to its swap, that shard confirms nothing until etcd is back.

**Cause.** The owner has sent a swap that closes generation G at its confirmed ends and opens H, and has heard nothing.

## Why it must wait

Take two runs. In the first, etcd applied the swap and lost its quorum before it answered. In the second, it lost its quorum first, and the swap never applies. The owner, the clients and
the storage nodes have seen the same in both, since only etcd knows. So whatever the owner does, it does in both. Suppose that it gives a receipt, and then dies. The receipt names a generation.

1. **It names G.** In the first run the record closes G before that entry. A closed generation's end is final: readers have been told of it, and its holders may drop what lies beyond. The message is lost.
2. **It names H.** In the second run no record has H. The successor fences G alone, and opens its own generation under the number that H had. The message is lost, and its ID is given out again. Nor may the successor
   adopt H from the storage nodes. A generation that a disk knows and etcd does not is exactly what [a restore of etcd](../../docs/internals/architecture.md#when-etcd-goes-backwards) leaves behind, and there the shard must stop.
3. **The entry is written to both.** The receipt still names one of them, and in the other run the message is read under another ID. An ack or a seek by the first ID then means another message.

A barrier in G is no better. In the first run a successor fences only H, so G's seats go on answering an owner that has been deposed.

The owner cannot withdraw the swap without etcd either, and no probe can exclude that the quorum goes just after it.

**Tried.** The model has the ways of going on in G as planted bugs, and refutes them. `catches_confirming_during_a_roll` finds a confirmed entry beyond the end of its ledger.
`catches_an_abandoned_roll` and `catches_a_barrier_during_a_roll` find a deposed owner that passes a barrier.

**What the proof assumes.** It holds for any protocol in which one write to etcd both ends a generation and names the next. Another protocol could use two: the first names H and leaves G open, and the second
closes G after the writer has left it. Then no outcome need be known to go on. But a record would have two open generations. Every takeover would have to fence both and decide their ends together, and repair, trimming and the
roll call would all have to allow for it. That replaces the stored record and the recovery on which every promise rests, and it was not built. With the defaults a shard rolls once an hour or once a gibibyte, so
at 5 ms for a swap, about one outage of etcd in 700 meets a roll of any of 1,024 quiet shards.

**After a cold start** the wait lasts until the roll call has ended, since no roll can finish before that. [The promise check](../promise-check-loose-spots.md#the-leads) has met this once in 14 cold starts with two nodes absent.

**Test.** The case `hangs/roll-as-etcd-fails`, which is expected to fail. It rolls every shard every second to meet the moment.

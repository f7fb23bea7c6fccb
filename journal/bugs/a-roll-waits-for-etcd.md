# A roll that meets the loss of etcd waits for it

**Open.** Nothing is lost, and the shard goes on as soon as etcd answers.

**Symptom.** If etcd loses its quorum in the milliseconds between a roll's probe and the answer to its swap, that shard confirms nothing until etcd is back.

**Cause.** The swap may have applied, may apply later, or may never apply, and only etcd can say which. If it applies, the old generation ends where the swap says, and
anything confirmed there since is cut off. If it does not, no successor looks for the new generation. So a receipt for either could be for a message that is lost.

**What was considered.** None of these was built.

- *Writing each entry to both generations.* It would survive, but under an ID that depends on the outcome, and the receipt must name that ID.
- *Going on in the new generation, with a pointer to it in the old one.* A generation that a storage node knows and etcd does not is the very evidence by which
  [a restore of etcd is found](../../docs/architecture.md#when-etcd-goes-backwards). The node would stop the shard, or that check would have to be weakened.
- *Two swaps*, of which the first opens the next generation and leaves the old one open, and the second closes the old one after the writer has left it. Neither outcome then
  needs to be known to go on, so this is the cure. But a record would have two open generations, and a takeover would have to fence both and decide their ends together. That changes
  a stored format, the recovery and its model, on which every promise rests. It is too much to risk for a stall this rare.

**Test.** The case `hangs/roll-as-etcd-fails`, which is expected to fail. It rolls every shard every second to meet the moment.

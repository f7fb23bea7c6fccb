# Two histories

**Verdict.** A random tenure tells two generations with one number apart, and a shard that has lost history stops and deletes nothing.
**Partly superseded by [the roll call](roll-call.md)**, which replaces the majority of watermarks and the admission of brokers. Tenures, the lineage, the rules for
deleting and the ways of going on still stand.

## The problem

etcd numbers a shard's generations, and a message ID is that number and an entry. So an etcd that goes backwards gives the same IDs out again, and
forgets the messages that had them. We believed that the nodes would notice. An independent audit showed that they did only on three storage nodes,
where every generation has the same seats: see [the restore](bugs/restored-metadata-reused-ids.md) and
[the copy](bugs/copy-of-etcd-wrote-to-production.md).

There are four separate questions.

## What tells two generations with one number apart?

A random 64-bit *tenure*, drawn at each takeover. One owner never opens a number twice, so number and tenure are unique together. It costs 8 bytes in
each append, reply, read and journal record, and nothing for each entry. Half of it repeats the tenure that wrote the shard's previous entries, so file
names alone give the ancestry that a rebuild of etcd would need. Two rival takeovers from one parent therefore collide once in 2³².

A random number for each *generation* was rejected by reasoning. etcd must be able to say of any generation whether it opened it, also when it was empty
or has been trimmed. With tenures that takes one small record for each takeover, like Kafka's leader epoch cache, and none for a roll. These records are
never deleted, because a disk of any age may return. That is about 100 bytes for each shard and takeover.

## Who notices that a generation is missing, and when?

Each storage node keeps a *watermark* for each shard: the newest generation that it has heard of. It returns that with every fence, and checks all its
watermarks against etcd whenever its watch starts. The question is which nodes must have synced a new generation's watermark before it confirms anything.
All four answers were built in `ebb6fe7`, where `RIVAL` picks one and `MEASURE` runs the takeover.

| Who must note a new generation | Restores missed | Requests for each opening | Takeover, p50 (p90) | The same, with 2 nodes dead |
|---|--:|--:|--:|--:|
| Nobody: nodes learn from appends, and check for themselves | 192 of 973 | 0 | 2.3 ms (2.9) | 2.5 ms (3.7) |
| Two of the previous generation's seats | 150 of 917 | 3 | 2.8 ms (3.6) | 3.3 ms (5.7) |
| **A majority of all nodes** | **16 of 962** | 80 | 2.8 ms (3.8) | 3.0 ms (3.8) |
| Every node | 6 of 738 | 80 | 4.0 ms (4.9) | 1,002 ms (1,003) |

*Missed* counts the seeds, of 2,000 with a restore, in which a shard served a client without a generation that clients had been told of. It is out of the
seeds that lost such a generation. These are hostile seeds: in some the recorded seats sleep through the lost history, and only they come back at first.
The times are simulated, from the claim to the first barrier, over 100 seeds with 80 storage nodes whose syncs take 0.05 to 1 ms. The dead nodes lose
power together with the broker, and one of them is a seat. Every variant that waits goes on after a second without its quorum.

We chose the majority. It costs a takeover about one sync, which runs beside the shard's loading, and two dead nodes cost it next to nothing, because the median of 80
disks hardly moves. In each of its 16 misses one of the two openings had gone on without a majority, which is the stated limit; the simulator
fails any other miss. The price is a small request to every node for each roll, and there a sync that all such requests share. A shard's first use asks twice.
At a thousand nodes a fixed jury of a few dozen would be cheaper; that was only reasoned about.

We expected the old seats to win, since a takeover has to fence them anyway. But an owner rolls away from seats exactly when they are dead, a first
generation has no seats before it, and an owner that dies before telling them breaks the chain for every later generation.

Waiting for a majority for ever would close the last gap, and would stop a cluster that has lost half its nodes although it has every message. We would
rather serve, and stop the shard when a node that knows better returns.

## Which brokers may write?

A copy of etcd that is fully up to date has lost nothing, so no watermark can tell it from the original. Only the storage node's own connection to etcd
can. A node therefore admits a broker once it has seen that broker's random incarnation in its own etcd, and remembers it. Failover pays nothing, because
successors were admitted when they started. The price is that a node which cannot reach etcd admits no newly started broker. A secret or a lease from etcd
was rejected by reasoning: the copy has every secret, and a lease would put a clock and etcd on the path of a write.

## What may be deleted?

Only what etcd's lineage includes, and nothing of a stopped shard. A forgotten repair needed more, and the simulator broke our first five rules for it:

| Rule: drop when the record... | How it failed |
|---|---|
| lists me as released, and is newer than the one that I asked to join | My request lost its race, and a release from before the backup passed for the answer. Seed 517 of 600. |
| has released me as an extra holder | The seats had vouched before the backup, and had dropped their copies since. 5 of 3,000 seeds. |
| lists me as released, and is newer than when I was last named | A process that outlived the restore saw an old release in a record that had been written past. 1 of 6,000 seeds. |
| has moved my seat to another node | That node was an extra holder, and the move made two copies one on the word of seats that had vouched before the backup. 1 of 4,000 seeds. |
| has released me on vouching that I saw begin | The process had outlived the restore, and had seen it begin before the backup. 3 of 10,000 seeds. |

Now a release carries the revision that it replaced, an extra holder trusts only vouching that it saw begin since its watch last broke, and such a move releases nobody. Any other node offers its copy as an
extra holder first. That costs four more writes to etcd for each generation when a node returns after it has been repaired away, and in exchange its
copy is not deleted until all three seats have been checked.

## Going on

The refusal is a field of the shard's record, in the etcd that is wrong. So it survives every restart, and vanishes with that etcd. We first meant to keep
it on the nodes' disks, which would have needed a command to clear it.

Letting the other shards carry on has a cost that we saw late: from then on *neither* copy of etcd has everything, so "bring back the right one" stops
the shards that carried on. `cluster import-shards` exists for that. `cluster accept-loss` is the last resort. It skips 2²⁰ generation numbers and deletes
nothing.

Giving up is not exact. The generation that etcd has open is recovered from its recorded seats, and repair may have moved it off them in the lost history.
The command says so, and the nodes that have those entries keep them. Reading the lost generations back from the storage nodes is the real answer, and is
not built.

## Other wrong guesses

- We trusted a compare-and-swap on a revision. A restored etcd uses its revisions again, so swaps and repairs now compare the record too.
- We compared only numbers at first: a node agreed to any generation above its watermark. One seed in 24,000 opened the lost number again on nodes that knew
  nothing, and the next one with a majority. A node now also returns the watermark that it replaced, and counts only if that is in the lineage. The table
  above was measured before this change.
- We trusted a resumed watch if etcd's revision had not fallen. It now reads back the last write that it delivered.
- The model check is unchanged. It covers where one generation ends, and these rules only delay confirmation or refuse it.

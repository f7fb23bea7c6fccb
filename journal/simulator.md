# The simulator

**Verdict.** The shipping state machines run in one thread and virtual time under seeded faults, and every answer is judged as it leaves. **This stands.**

**Problem.** The ledger protocol's known failures (`tests/EVIDENCE.md` lists 29) nearly all need two or three faults
within a few milliseconds. Tests on real processes meet a few hundred faults an hour, cannot replay one, and cannot
see an fsync.

**What it is.** `crates/checks/sim` runs the real `pulsar::Server` with its lane, `storage_engine::Node` with its reconciler and the metadata crate's
transactions in one thread and virtual time. A seed draws a cluster, its limits, its clients and its kinds of fault.
The faults rage; they end, and every client must be served; all power fails, and a stranger must read everything
back; at last retention must have deleted what it may, a drain must have ended, and every closed generation must
have all its copies, and no disk anything else.

`make soak` runs fresh seeds, `make replay SEED=n` tells one seed's story, and `make test` runs 1,000 fixed ones. A seed
costs 7 to 14 ms. Its profile is flat, with the allocator at a fifth, so we left the speed alone. `docs/soak.md` has the last long run.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What runs | the binaries under a deterministic runtime; the state machines under drivers of our own | The state machines. They have no I/O, so it costs about 2 µs an event. The price is that the real drivers are not covered; `tests/` does that. |
| Where to check | at the clients, after the run; on the wire, at the brokers | At the brokers, as each answer leaves. It judges answers that the network then loses, knows to the step which request came before which answer, and ends the trace at the cause. |
| Is an entry synced? | cut the power and see; ask the store; search what the disks synced | Search. The simulated disk reports every synced byte, and an entry's own bytes must be on Qa disks before any client hears of it. It needs no knowledge of the file formats, and catches a missing fsync without any crash. |
| Does a node hold a generation? | its own survey; read the disk | Copy the disk, cut the copy's power, start a node on it and read every entry. |
| When do faults strike? | at random; in ambush; in plots | All three. An ambush waits for a swap, a fence, a copy or a receipt. A plot arranges a stranded owner or a misleading recovery. |
| When may a second disk go bad? | never; when the checker finds the first whole; when its node says so | When the node says that it has caught up, since that is what an operator goes by. It found two of the bugs below. |
| Regression tests | the failing seed; the faults that showed it; a direct test | A direct test where one is short, or else the faults. Any change to the code changes what a seed does. |

The options not chosen were rejected by reasoning, except faults without plots. Seeds that caught a planted bug:

| Planted bug | Random faults and ambushes | With plots, and a check on what seats say |
|---|--:|--:|
| a restart does not fence | 0 of 3,000 | 8 of 1,090 |
| damage is read as absence | 0 of 3,000 | 8 of 1,943 |
| no barrier | 3 of 3,000 | 8 of 1,674 |
| a timeout counts as absent | 8 of 2,346 | 9 of 703 |
| a doubtful denial counts as sure | 7 of 3,000 | 6 of 3,000 |

We had guessed that enough random faults would do. A deposed owner that still has clients and a quorum of restarted
seats practically never comes about by chance.

## It can fail

Bugs are planted behind `probe::planted`, and `make test` demands that a promise's own check catches each that is within the
simulator's reach. These were the first eighteen; [checks that can fail](mutants.md) has later ones.

| Planted bug | Caught by one seed in | Planted bug | Caught by one seed in |
|---|--:|---|--:|
| acknowledge before fsync | 2 | no barrier | 240 |
| one fence reply suffices | 4 | deduplication lost at a takeover | 1 |
| a timeout counts as absent | 25 | a receipt before its ack is durable | 2 |
| a doubtful denial counts as sure | 660 | damage is read as absence | 260 |
| a restart does not fence | 180 | a send is stored after a failed one | 5 |
| no copy step | 4 | a seat moves before it is whole | 2 |
| confirm during a roll | 9 | caught up too early | 17 |
| a roll is abandoned | 27 | an open generation is dropped | 1 |
| deliver before confirmed | 1 | retention trims what is unacked | 27 |

Twelve more were put in by hand, once, to try the later checks. Each was caught within 400 seeds: a key lent to two
consumers, two consumers on an Exclusive subscription, sticky ranges ignored, a stale exclusive epoch let in, the epoch not
saved, expiry too early, retention too early, retention that never rolls, a drain that moves nothing, no balancer, a
doubtful resend stored on a timeout alone, and Go's numbers trusted like Java's.

## What it found

- [A power cut left shards stuck](bugs/torn-flush-taken-for-damage.md), in a third of all seeds.
- [One bad sector kept a node from starting](bugs/unreadable-identity.md).
- [A node fetched the same entries for ever](bugs/bad-sectors-fetch-for-ever.md).
- [Repaired damage stopped a later recovery](bugs/old-journal-gap-counted-again.md).
- [A trimmed generation stayed on a disk](bugs/deleted-before-the-watch.md).
- [An extra holder never caught up](bugs/extra-holder-caught-up.md).
- [An entry was neither readable nor lost](bugs/neither-readable-nor-lost.md).
- [A broker's death was noticed late](bugs/new-seats-unwatched.md).
- [Repair moved a seat onto the only other copy](bugs/seat-moved-onto-the-other-copy.md).
- [A seek to an ID without its tag went to the start](bugs/untagged-id-rewound.md).
- [Journal sectors that became readable again stopped a recovery](bugs/unreadable-journal-came-back.md).
- [An idle cluster moved a shard](bugs/idle-cluster-moved-a-shard.md).
- [A marooned owner kept a client waiting](bugs/marooned-owner-kept-its-clients.md).

**What it missed.** The worst bugs needed no fault at all: [overtaken sends](bugs/overtaken-send-called-duplicate.md) and
[chunks](bugs/chunks-doubled-and-dropped.md). Its clients were written from the same picture of a client as the broker was,
so both were wrong together. The official clients found them. It now plays those habits too, and each fails within 100 seeds
without its fix.

## Where the simulator was wrong

Each of these failed seeds, and was changed in the simulator and not in the product.

| It | But | Now |
|---|---|---|
| took a message for trimmed only once the metadata said so | a trim is decided in the state ledger, and clients can see it first | a skipped ledger must be one that the policy could have let go: closed, acked by all, over the size limit. The same test applies at the metadata write |
| counted only entries that clients had heard of towards a size limit | a receipt to a closed connection is never sent | it counts all that was written to the open generation |
| had its operator look for lost entries on copies of the disks | a restart can bring back what a running node has dropped | it asks the running nodes to scrub, as the command does |
| kept the first name given to a producer on a connection | a client that timed out takes the second | it follows the latest |
| let a watch stay half open for ever | the real one is probed twice a second | the other end finds out within 10 s |
| resumed a compacted watch with every deletion since | the real one reports only keys that it had seen | as the real one, which is harsher |
| demanded a start on a disk that was both empty and full | there is no room for an identity, and the node says so | that one refusal is allowed while the disk is full |
| kept a bad sector bad when it was written to | real disks remap it | a write remaps it, and loses the rest of the sector |
| demanded that the *first* seed to fail with a planted bug show a wrong answer | a bug that loses data sometimes wedges a shard first | the search goes on until some seed shows one, within the same 50,000 |
| held a key to be still lent after a backlog limit had skipped its message | nothing on the wire shows when that happens | a message does not hold its key once the limit may have skipped it |
| demanded that the balancer rest while consumers still sought and asked again | their load did change | the traffic ends first |
| demanded an ack quorum of copies after a move from a node that was declared lost | that node is the one bad disk, and its copy is forfeit | one copy fewer was demanded in just that move. That was our mistake: see [the bug](bugs/seat-moved-onto-the-other-copy.md) |
| demanded copies of entries that an operator had given up | | they are left out |
| did not count a write that only a backup had kept | the restored disk does hold it, durably | a restored backup reports what it kept |
| counted only the copies on nodes that a restored record named | the holders that the store has forgotten keep theirs, and a released seat may have had a spare copy from outside its share | it counts those too, before and after, and checks that they delete nothing |
| demanded that retention empty a topic whose name was lost | a subscription had survived with it, and no client knew to ack there | the operator removes such subscriptions, and then the same is demanded |
| let a repair's write, held up inside etcd, apply to the etcd that was restored in its place | a restore ends every etcd process, and with it the request | such a write is lost. Brokers' requests still apply late, which is harsher than life |
| lost track of which node was lost, or damaged, in three corner cases | | its own bookkeeping is mended |

## Where it excused too much

A check may excuse only what a promise excuses. These excuses went further, and were narrowed.

| It excused | Now |
|---|---|
| every topic of the cluster, once any shard's loss was accepted | only that shard's topics |
| an ID that named two messages after an accepted loss, and IDs that fell | neither; see [the bug](bugs/ids-fell-after-a-loss.md) |
| a shard that needed `accept-loss` because a seat had gone to a lost disk | no such seat is allowed; see [the bug](bugs/close-counted-an-emptied-node.md) |
| the loss of every earlier message, after an operator had skipped one or expired a few | only those within the count or before the time, and only until a seek |
| retention deleting any unacked message from before a subscription's creation or last seek | only those before the first that the subscription has since delivered |
| a key held by two consumers, or an early end of a topic, under any backlog limit | only for messages that the limit could have skipped |
| anything that a reader missed of a topic, for good, once it had been deleted or its shard had accepted a loss | where no retention applies, readers must get every later receipt's message, in order |
| whatever a deposed owner said about the end of a topic | nothing |
| a time to live that began anew whenever the message's generation closed | only if no ack's receipt has shown that its time was saved |

## What it does not cover

The drivers (`net`, `broker`, `storage`), etcd and its client, and the wire codecs, since messages travel as values. A
store job runs whole or dies part-way, and another may run whole at any of its disk calls, unless a file is locked. A trim's read and write are
one step. Its clients use no schemas, partitions or non-persistent topics, and none speaks as pulsar-rs. The metadata never
goes backwards. A deleted topic is checked only for what must never come out of it. After an
operator has accepted a real loss it checks only that nothing panics, that everyone is served again, and that repair ends.

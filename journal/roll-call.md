# A roll call after each cold start of etcd

**Verdict.** After a cold start of etcd, no shard is claimed or rolled until all storage nodes but Qa − 1 have compared their disks with it.
It missed none of 972 simulated restores. A roll call for declared restores only missed 43 of 982 that nobody declared. **It stands**, and replaces the majority of
watermarks and the admission of brokers in [two histories](histories.md).

    cargo run --profile soak -p sim -- --first 0 --seeds 2000 --failures 2000 --faults restore-metadata [--bug roll-call-only-if-declared]
    cargo run --profile soak -p sim -- --first 0 --seeds 500 --faults FAULTS [--bug roll-call-only-if-declared]   # the rows "restart: ..."
    cargo test -p model --test histories -- --nocapture

## The problem

Every new generation used to wait until a majority of the storage nodes had noted it, or for a second. An independent check of `7f87cef`
[served shortened histories and reused IDs](bugs/a-majority-missed-a-restore.md) through that rule, with and without its timer. The rule and
the admission of brokers also stalled clusters that were never restored: for 1 s at each roll with half of the nodes down, for up to 15 s beside a hung
etcd follower, and for as long as two nodes could not reach etcd.

No design can do without waiting. If etcd and half of the nodes return, every bit is the same whether or not the other half once went on
without them. So if W nodes note each opening, a check must hear all but W − 1. But only a stopped etcd can be restored, so the check
is needed only after a start. The appends already reach Qa nodes, so they can be the note.

## Options

| Option | Verdict |
|---|---|
| A majority with no timer | It stops with half of the nodes down, and drains and joins still break it. |
| A fixed jury | Not built. It is a second consensus group, with its own rule for changing members. |
| etcd's cluster ID or member ID | They are the same after a restart and after a restore. |
| A roll call at each new Raft term | Not built. It needs no supervisor, but an ordinary election would stop all takeovers while two nodes are down. |
| A roll call only when an operator declares a restore | Built, and kept as the planted bug `roll-call-only-if-declared`. |
| **A roll call after each cold start** | Chosen. |

The last two share all their code but the trigger, so they behave alike after a restore that is declared. The simulator's restores are not.

| | After each cold start | Only if declared |
|---|--:|--:|
| Restores missed, of the seeds in 2,000 that lost something of which clients knew | **0 of 972** | 43 of 982 |
| `restart-metadata`: waits for swaps that lasted under 0.1 s | 15% of 1,639 | 95% of 2,744 |
| ...under 1 s | 96% | 99.5% |
| `restart-metadata,kill-storage`: under 0.1 s | 14% of 1,166 | 92% of 1,948 |
| ...under 1 s | 89% | 99% |
| ...5 s or more | 2 waits | none |

The times are simulated, and restarts that overlap make one wait. The rival finds most restores too, because every node checks its watermarks when it starts, but it
races the brokers. In 8 of our 972 the simulated operator skipped the absent nodes, and a shortened history was served, as that command warns.

The price is a few tenths of a second after each cold start. And when nodes are slow to return, shards that never needed those nodes wait too. We pay it, because the documented recovery
from the loss of a zone is itself a restore, and so is any volume that a platform quietly puts back. A cluster that would rather take the risk raises
`absent_nodes_max`.

## How brokers cannot get ahead of it

A restored etcd answers brokers before its supervisor can write anything. So each swap also reads the last Raft term that was vouched for, and is
acknowledged only if etcd answered in that term. A swap may thus apply in a restored store, but its owner is never told, and sends nothing. After an ordinary
election each supervisor, which looks every 50 ms, adds its name, and a majority vouches. We thought of starting etcd on a private port first. That fails
because a member that never stopped serves again as soon as the restored ones give it a quorum.

## Where the first design changed

- **Roll calls are ordered, like the ballots of Paxos.** At first a node was to refuse a store that had forgotten a roll call, and the whole cluster was to
  wait for an operator. But then bringing back the *right* etcd would need an operator too, since nodes had signed for the wrong one meanwhile. Now a node never signs an earlier
  roll call than its last, and has the store begin a later one. Shards that have lost nothing still carry on.
- **A forgotten node is awaited.** Its witnesses add it to the roll call, and need no operator either.
- **An emptied disk needs no witnesses**, since its name is on the roll already. It reads every shard's newest generation instead, which makes it as good a
  witness as its predecessor. That is the only time that a node lists every shard for this purpose. Before, each did so whenever its watch restarted.
- **Claims wait too**, and not only openings. So a live owner is never deposed by a broker that could not replace it, and a broker on a copy of etcd never fences.
- **A drained node does not retire by itself.** Its drain may be cancelled in a history that is then lost. `storage forget` retires it.

The model calls the shipping rules, and holds at five shapes in `make test` (3.8 million states) and five more in `make model` (21 million). It catches each of five shortcuts in
at most 12 steps: a majority that signs, joins without witnesses, a signature that does not fence, signing an earlier roll call, and an emptied disk that signs.

## What failed, and wrong guesses

- We expected less code. The shipped crates gained about 1,500 lines and lost 1,000. Joins, the vouching for terms and the operator's command are most of the gain.
- We meant to delete the answers that wait for the watermarks to be saved. But a barrier leaves nothing in the journal, and clients are served on it, so a
  generation's first barrier still waits for one save. So does a deletion: otherwise the seats that a restored store names could all deny a generation.
- A full disk signed from memory. After a restart it counted as empty, and with one more such disk the roll call never ended: 7 of 30,000 seeds.
  A disk now counts only once a signature has been saved on it.
- A request for an operator's consent, made in the lost history, reached the restored store late. Its higher epoch then kept out every later one, so
  the shard could never go on: 1 of 80,000 seeds. A report now counts only up to the shard's own epoch.
- A cold start waits for a member that still believes that it leads, since a frozen leader would wake in a term that was vouched for. Our first version
  waited for ever, because etcd refuses to give its status while it has no leader, so the belief was never corrected.

## What it does not cover

- A snapshot or a clone of a *running* member's memory is no cold start. Admission did catch the clone. [Two cheap checks](bugs/resumed-etcd-had-no-roll-call.md) now catch most of that, and the nodes find the rest at their next sweep or start.
- A node whose disk goes back in time, or loses its watermarks' newer file, signs without knowing what it once knew.
- A backup from before Qa storage nodes had joined names too few nodes to wait for.
- A new node gets no seats while fewer than Qa members run, unless an operator says so. Without that, no roll call could know to wait for it.

# An etcd member that comes back on an empty or old disk

**Verdict.** Every start of a member is doubted: it votes only once it has caught up with a live quorum, or all three have compared their logs. **This stands.**

## The problem

Raft assumes that disks never forget. With the leader down, a member on an old disk and one that merely lagged elect each other: in our
trial 100 of 200 acknowledged keys were lost. `an_old_disk_that_is_wrongly_trusted_loses_writes` keeps that trial alive. A member cannot
tell that its disk is old, so every start must be doubted; yet a restart of the whole cluster must need no operator.

## Options

| Option | Verdict |
|---|---|
| Rejoin as a new learner at every start | Not built. Each restart would pass through a cluster of two voters, and it says nothing of a start without a quorum. |
| Recognise a copy by inode numbers or times | Not built. It misses every snapshot of a volume or a machine. |
| Members gossip watermarks | Not built. It misses a rollback within the interval. |
| The member with the longest log goes on alone, the others rejoin | Not built as the rule: etcd's `--force-new-cluster` drops the end of the log (below). |
| **A barrier if the others have a quorum, else compare all logs** | Chosen. |

## The rules

`ledgerline meta` does not start etcd until one of these holds.

1. **The others commit a write without it.** Then a majority of the *others* hold all that it ever acknowledged, and its forgetting
   is harmless. With a log it simply starts. With none, or if etcd refuses the log, it is removed and added again as a learner, which
   has no vote until it has caught up.
2. **All members report where their logs end**, read from etcd's WAL. The longest then has every committed write. Members that equal it
   start, and of those behind it fewer than a majority. The rest join by rule 1.
   A member need not report if one that kept running [has outlived it](bugs/a-lost-rack-stopped-a-cold-start.md#the-racks-member-of-etcd).
3. **All members report blank disks.** That is a new cluster.

## What is guaranteed

With three members and one empty, old or unusable disk at a time, no acknowledged write is lost and no read goes backwards, whatever
else is down or restarts. A member is ready only once it has served a linearizable read. Under rules 1 and 2 a member that is behind may
*cast* a vote before it has caught up, but only when no vote of its can elect a member that lacks a committed write.

## What is not

- **It costs availability.** If two members are down and only one returns, there is no quorum until the third answers too. Plain etcd
  would carry on, and from outside this is exactly the case that lost the keys. Shards that have an owner keep working. An operator who
  knows that the disk is current says so with `--recover trust-disk`.
- Two bad disks at once. If they are empty, the members wait, and `--recover alone` goes on from the third. If all three are put back
  together, etcd starts, and it is the brokers and storage nodes that stop.
- A second failure in the second or so in which a member is a learner can need `--recover`.
- The admission rule is checked exhaustively for five members too, but there a forgotten *vote* is not ruled out. Use three.

## What failed

The first `--recover alone` lost the last acknowledged write, although the disk had it: `bugs/etcd-alone-lost-its-last-write.md`.
And it was obeyed at every start: `bugs/recover-alone-left-in-a-unit-file.md`. It now takes the value that a waiting member suggests.

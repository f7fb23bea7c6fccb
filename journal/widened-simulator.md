# Kafka's groups and lasting outages in the simulator

**The simulator now has Kafka's clients as they are really used, and demands progress while etcd or the bucket stays away.** Testers had found many bugs in both areas, in code that passed 22,500 fresh seeds.

## Why it had missed them

Its Kafka clients had one partition, one member and no admin. They sent only once every group had committed, and hung up at any error. Their seeds had no time to live, no backlog limit and no restore. Nobody looked at a hold, so a wrong one showed only if retention happened to pass it. And the bucket and etcd always came back before anybody had to be served.

## Kafka's clients

| Who | What it does |
|---|---|
| The topic | It is plain, or has two to four partitions, of which the last is quiet. |
| Two producers | After a refusal they stay on their connections. They send again one batch at a time, after draining, or at once. |
| Two groups of one to three members | Members are static or not, share the partitions, go back, leave and crash. Some commit only where they have had a record. |
| An admin for each group | It sends the members away, deletes the group or one offset, and resets offsets. |
| An inspector | It keeps asking the partitions' owners for the holds, behind a barrier. |

Each code gets the reaction of Kafka's client for Java, which depends on the call. A code that would end that client ends the run.

**A hold never passes its offset.** Each offset is a register whose changes take effect once, between their request and their answer. A look at a hold must fit some value that the register can have had. That alone would be weak, since a change without an answer stays in doubt for ever. So a later read, which shows what the value has been all along, judges the earlier looks again. A hold must also be there in every partition while the group has an offset in any.

**After healing it equals its offset.** Any call to a group can mend its holds, so a check that used the group would hide what it looks for. First nobody uses a group, and the holds must come to equal some possible offset by themselves. Then only the admins read the offsets, which must be just what is held. Then the members read to the end, and no backlog may be left.

**What is excused.** A record may be skipped if it is past its time to live, if a backlog limit evicts, or if it was stored before the group last held the topic. Where a restore has undone a shard's history, only its offsets' uniqueness and progress are demanded. A rebuild excuses no loss, and offsets may leap only in a run that has one of the two.

| Planted bug | The first seeds that catch it |
|---|---|
| `commit-before-hold` | 2, 3, 12 |
| `quiet-partition-is-not-held` | 0, 8, 10 |
| `successor-leaves-holds` | 0, 2, 5 |
| `hold-loosened-before-durable` | 45, and no other of 120 |

The first hundred seeds found a bug in the holds' new design: a hold outlived a first commit whose home had died. Of two fixes, one had that commit wait for its record and the owner remember a hold's last serial. It passed 900 seeds and needed no new letter, but it cost a sync, and a late letter could still reach a later owner. The one that was kept has an owner remind the home of a hold that awaits its word.

**Wrong guesses.** Readers of an empty partition hung after a rebuild, and without etcd no plain topic had a leader. Both came from the simulated brokers, which relay nothing. They now let such a partition in, and runs without etcd have a partitioned topic.

## Outages

`sim --outage` takes one of four words. No seed draws them.

| Word | What stays away | What is demanded meanwhile |
|---|---|---|
| `metadata` | etcd, once every topic is in use | Everyone is served, and the holds settle. The planted bug `roll-without-probe` fails three seeds of the first four. |
| `bucket` | The bucket, from the start | Everyone is served after the seed's faults, and again after the last power cut. |
| `history` | The bucket, once it has the history and all have caught up. A broker then dies. | New messages reach the subscriptions and Kafka's groups. |
| `crowded-history` | The same, with a budget for reads that one waiting reader uses up | The same. |

The first two passed 200 and 150 seeds. The last two fail on open bugs, and their tests are expected to fail.

- Before [Kafka's search was mended](bugs/kafkas-tail-needs-the-bucket.md), and with the seeds' own budgets, a group waited for the bucket in five of ten seeds with Kafka's clients. Afterwards none did in the first 50 seeds of `history`, of which every other has them.
- `crowded-history` fails in seeds 2, 3 and 9, which all pass as `history`. That is [the reservation that is never returned](bugs/a-buckets-outage-stops-backlogs-on-the-disks.md).
- `history` fails in 2 of 50 seeds, where [a Shared subscription waits](bugs/a-shared-subscription-waits-for-the-bucket.md). That is new.

A Pulsar reader is not demanded there, since it comes back at the last entry that it has had, which only the bucket may have. No outage has a backlog limit that evicts, since the checker sees a skip only by its trim. etcd goes only once no roll has sent its swap, which is [a known wait](bugs/a-roll-waits-for-etcd.md).

## Three loosenings, looked at again

| What was loosened | Does it hide a bug? |
|---|---|
| Seed 75 had been taken out of the runs that are short of memory. | It did. [That is mended](bugs/idle-blocks-refused-transactions.md), and the seed is back. |
| In a cluster that began at level 1, a Go worker sends no plain ack while its first ack in a transaction is unconfirmed. | **Yes, [a known loss of level 1](bugs/gos-plain-ack-covers-an-aborted-one.md), which no test showed.** The owner can learn of such a worker in time only by a letter that release 0.1.0 cannot read. Refusing Go's plain acks or its transactions until the upgrade is finalized would break programs that work on 0.1.0. So the seeds still leave it out, and `known_issue_at_the_first_level_a_plain_ack_spares_a_message_whose_first_ack_was_lost` shows it every time. |
| The scrub's check asks only for the packs that a volume's pages name. | No. Readers find a pack only through those pages, so one that they do not name is never read. A page that cannot be read excuses nothing. The scrub that did [vouch wrongly](bugs/a-deposed-owner-vouched-for-the-archive.md) was found by the check as it now is, and had another cause. |

## What is still not covered

No topic of Kafka's is deleted or grows, and no producer is forgotten. No request names several partitions, except a commit. What `cluster status` calls safe is not compared with the disks.

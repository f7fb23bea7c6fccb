# The scrub, and what a restore reads

**Verdict.** Each shard's owner reads back all that only the bucket has, once in 30 days, and keeps the date in the bucket. A restore or a hand-over reads 2 GiB, looks for everything recent, and says what it left to the scrub and how old that one's word is. **This stands.**

    cargo test -p backup --test examination
    make cases CASES=backup/scrub-finds-a-hole-and-dates-the-rest

## The problem

A restore and a hand-over read every archived byte in one process, at 340 MB/s. For half a year of 2 million vehicles, which is 5.8 PB, that is 197 days. A restore could skip it all with a flag that says data is lost, and a hand-over could not. Yet between two such commands nothing read the bucket at all, so a lifecycle rule could eat the archive unseen.

## The limit

In two minutes one process reads about 40 GB. The fleet's newest generations alone are 138 GB, and those on its disks 1.1 TB. So a restore cannot read even what is recent. It can read their heads, which are 2.8 GB, ask for the size of 74,000 packs, and read the state ledgers.

The brokers together can read it all. Half a year in 30 days is six times what the fleet writes, or 14 MB/s for each of 330 brokers. Its 900 million requests cost $360 a month at Amazon's prices. All of these figures are calculated.

## The options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Who scrubs | Each shard's owner, on the bucket's threads. It has the records, the work spreads with the shards, and the simulator runs it. | The keeper, which is one process again. |
| What it reads | Every byte of the packs that some record needs. | Listings, which would find a deleted object a hundred times cheaper, but say nothing of bytes. They would be a good daily addition. |
| Where the date is | In the bucket, one object for each shard, written at most once an hour. | In etcd, which a restore no longer has. In the restore points, which would change each cut's format. |
| What damage does | The round waits there, and its alert fires. | Going on with a list of findings. A round's date would then need exceptions, which must stay true as the damaged generations expire or are given up. |
| How much a restore reads | Up to 2 GiB, each shard's newest first. So a small archive is still read whole. | Only heads and sizes. |

## No command claims more than was read

- A round's date is that of its *beginning*. A generation that leaves the disks later is read back before it does.
- That beginning is when its owner sent a barrier that passed, since [a deposed owner](bugs/a-deposed-owner-vouched-for-the-archive.md) does not know what has left the disks.
- A round that ended after a restore point does not count for that point, since it may have passed over what expired in between. So two rounds are kept.
- A restored or rebuilt cluster has no date until its own first round has ended.
- Where a scrub has stopped, the command reads that generation again, and refuses if it is still damaged.
- The command prints how many bytes it read, of how many it saw only the sizes, and how many it did not look at. It says that nothing is lost only if it has read everything.

The simulator notes every fetch, and checks at the end of each round that every needed pack was fetched since the round began. It plants a scrub that skips the rest of a volume.

## Figures

A real cluster of eight shards filled a store in memory that takes 30 ms for each request. The commands ran without `--yes`, so these are their examinations. Each ran once, on a busy machine, where the bytes say more than the seconds.

| The archive | 1 GB | 4 GB | 8 GB |
|---|--:|--:|--:|
| Reading everything, as before: MB; s | 977; 2.8 | 3,965; 11.0 | 7,989; 24.1 |
| A restore | 977; 2.7 | 2,136; 6.8 | 2,141; 12.4 |
| A hand-over | 784; 2.1 | 2,134; 6.8 | 2,138; 10.1 |

What remains grows with the shards and their topics, and not with the history. One of the fleet's heads took 20 ms of processor time to check, and 8 ms once its runs were handled by the ledger and not one by one. So its 8,192 recent generations should take 70 s. A restore then still writes 0.4 GB of records and the catalogue to etcd.

## A wide restore

`backup/wide-site-is-restored` restores a feed's sources in 1,024 shards into three brokers. Each figure is from one run of a release build on a very busy machine, with the bucket in memory.

| Topics | 100,000 | 500,000 |
|---|--:|--:|
| The command, s | 4.5 | 15.6 |
| Until every shard is served, s | 8.9 | 24.5 |

Two tries with two million topics never came to the restore, since three brokers and then six refused some of them at their default memory.

Each topic had only two messages, so a shard had few generations where the fleet's have over twenty. The 70 s above and the records come on top. **So the fleet's restore may still miss two minutes.**

## What is left

- The date may be 57 days old, since it is the beginning of the last round that has ended.
- Damage that comes after the scrub has passed is found only in the next round, or by a reader. `--read-everything` and `cluster verify --bucket` still read all.
- A store that fails the requests for a damaged object, and does not serve it, raises only the alert for a late scrub.

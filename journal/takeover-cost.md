# What a takeover costs the topics that did not move

**Verdict.** A takeover loads shards on the lane's own thread, for the shortest stall. Other topics' p99 misses its limit meanwhile. **This stands.**

## The problem

When one broker of three dies, each survivor takes 170 shards and 3,500 producers and consumers in a tenth of a second, on the
thread that also serves its own topics. Their p99 may only double. It went from 4.9 ms to 39, and the takeover cost 1.4 etcd
transactions for 10 topics where 1 is allowed. At forty brokers each survivor takes one shard, and none of this would show.

## Where the time went

We logged every turn of the lane that took over 3 ms. A publish needs two or three turns. Claims and fences were cheap. The long
turns were those in which storage's answers came: replaying each shard's state, and then letting its held attaches in.

So those answers now wait in a queue, and a turn takes only a few. One run each, 1,280 topics moved, data in memory:

| Answers a turn | State between snapshots | Others' p99, ms (quiet 4.9 to 6.9) | Last shard serves, s | Worst stall, s |
|---|---|---|---|---|
| All | 32 KiB | 38.9 | 0.135 | 0.179 |
| 32 | 32 KiB | 19.1 | 0.179 | 0.215 |
| **32** | **8 KiB** | **18.3** | **0.134** | **0.167** |
| 8 | 8 KiB | 8.1 | 0.170 | 0.194 |
| 4 | 4 KiB | 7.3 | 0.222 | 0.239 |

It is a real trade: each slice lets the lane's ordinary work in, and the moved topics wait for that. The smaller gap between
snapshots won most of it back. With 12,000 topics, slicing and the first change below also cut the worst stall, from 0.91 s to 0.46.

We first chose 8, which meets the limit in that table (59e4ed1). On another machine, with a disk, three runs gave 30 to 48 ms all the same.
And with 12,000 topics the lane's turns were long with attaches, so 8 a turn starved the loading: the last shard served after 0.66 to
0.91 s instead of 0.33. The worst topic's stall comes first, so it is 32, and the limit on the others' p99 is missed. What remains to try
is loading on a thread of its own.

## With six brokers

A survivor then takes 34 shards, so one turn loads nearly all. But that is only 14 ms of its thread, of which 9 clear fresh huge pages, and the thread is never full. The commit "Load a dead broker's shards a few in each turn"
began at three large answers a turn, with one more for each 4 ms that they had waited. It gained nothing sure, and the next commit removed it. Three runs each on a quiet machine, at 40,000 messages a second:

| Answers a turn | Others' p99 in that second, over quiet | Last shard serves, s |
|---|---|---|
| 32 | 2.2, 3.3, 1.9 | 0.11, 0.12, 0.10 |
| From 3 | 3.4, 1.7, 2.1 | 0.13, 0.12, 0.11 |

So the loading does not go through [the background window](background-window.md). What delays the others is not known.

With [the rebuild's contents and watches](rebuild.md), two runs on a crowded machine had the last shard serve after 0.22 and 0.15 s, the others' p99 at 6.1 and 2.6 times quiet, and 1.7 and 1.9 transactions for 10 topics. All three miss.
A survivor's thread went from 30% busy to 65% for 0.1 s, with no function that stood out. A claim took up to 43 ms, and the opening 84 more. Storage nodes now watch every key, and each takeover trims the last contents; neither was measured by itself.

## The transactions

The claims and openings themselves were well within the limit. The rest was housekeeping that the takeover set off, and it trickled.

| Change | Transactions for 10 topics |
|---|---|
| Before | 1.36 |
| Storage nodes let news of closed generations gather for 400 ms | 1.07 |
| A lane's shards trim together once a second, and not at every tick | 0.74 |
| Batches to etcd 8 ms apart instead of 5 | 0.69 to 0.79: no gain, and not kept |

On the idle machine three runs then gave 0.83 to 0.86. Three more, on a later build, gave 1.30 to 1.42, and we do not know why.

A trace of etcd's requests has now explained that. For 187 shards with 1,421 topics there were 263 transactions beyond the usual ones, with etcd logging each:

| What | Before | Now |
|---|--:|--:|
| Claims | 10 | 10 |
| Reading the closed generations | 35 | 17 |
| Openings | 35 | 15 |
| Trims, each with a read before it | 42 | 40 |
| Storage nodes read each record that is written, from two members | 131 | 96 |

- A request took only eight shards' lists of closed generations, in case they were long, and the openings then trickled in behind them. It now takes up to 48 while the lists that were read last were short.
- Each closed generation was trimmed of its contents a second after it had closed, and later again of its state. The contents now wait up to 20 s to go with another trim. That saves a rewrite where one follows, and on an idle shard it only puts the work off.

Together these took the figure from 1.51 to 1.21, in one run each of a debug build, so **the limit of 1 is still missed**. The storage nodes' second reads are most of what is left. One could be spared where the record gives no reason to delete anything.

The last shard's time is mostly etcd's. It applied those claims and openings one after another, in about 50 and 100 ms with its log on, and each opening now writes nine keys. Among 42 brokers only 20 shards moved, and half were served after 0.2 s and the last after 0.49 s. The three slowest spent 0.2 s more between claim and opening, on two machines; the log now has the steps between.

## Wrong guesses

- *Huge pages.* A profile put 82 ms of the survivors' time in the kernel's clearing of fresh huge pages. Without them the time
  moved to small faults: others' p99 was 77 ms against 48 in one pair of runs and 50 against 61 in another. They stay on.
- *Two drills at once, on sixteen cores each, would save time.* They share a disk, and the quiet p99 rose from 4.7 ms to between 7 and 10.

## A planned move is still a takeover

We expected to need a gentler protocol for the 250 ms limit. But the close commands name the next broker, which holds early
arrivals, and the moves are spread over twelve ticks. A new broker took its share with a worst stall of 41 ms.

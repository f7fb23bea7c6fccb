# Judging a machine against its peers

**Verdict.** A storage node or a broker is sick when it stays several times slower than its peers, and work then leaves it. Judging it against its own past is as good
with one sick machine, and ten times worse when all are slow. A silent broker is replaced after 0.7 s. **This stands.**
`make drills DRILLS='two-slow-disks all-slow-disks starved-broker pausing-broker'` repeats the figures.

## The problem

A node was slow if a write took a second. So two disks that synced in 200 ms kept their seats, at a p99 of 356 ms, while syncs of 1.2 s on every disk set off 584 rolls.
Nothing judged a broker but its silence. One that ran a tenth of the time kept its shards, at a p99 of 200 ms, and one that paused was given them back for its next pause.

No fixed limit can do better, because the same delay calls for a move if the others are prompt, and for none if they are not.

## The two designs

Both use `ledger/src/gauge.rs`. A machine is behind while its delay exceeds four times a reference, and 20 ms. Half a second of that makes a node sick, and four seconds a broker.
It gets work again after 8 s of good health, and after twice as long with each relapse. They differ in the reference.

- **Peers**, which was chosen: the faster half of the others. A lane compares the nodes' sync times, which come with each pong, and its pings' round trips. A broker measures how late its lanes wake, asks four others, and
  stands aside as it does when it is cut off. So no record in etcd changed, and the balancer needed no new rule.
- **Its own past**, in the commit "Judge each machine against its own past, as the gauge's rival": a mean over 30 s. At most a third of the nodes are avoided, as in Envoy.

Six brokers, six nodes, 3,600 topics and 28,800 messages a second, with the data in memory. Five such clusters shared an otherwise idle machine of 32 cores. The builds took turns, three runs each, before links had windows.

| Fault | Figure | Peers | Own past |
|---|---|---|---|
| None | p99, ms | 9.9, 5.1, 4.5 | 4.7, 4.6, 4.6 |
| Two disks sync in 200 ms | p99 after 3 s | 8.7, 5.7, 5.0 | 5.4, 5.5, 5.4 |
| | Rolls for each shard | 1.2, 0.9, 1.0 | 0.9, 1.0, 1.4 |
| **All six do** | p99 after 3 s | **737, 553, 549** | **5,472, 7,045, 7,078** |
| | Worst stall, s | 2.1, 1.6, 1.7 | 10.1, 13.9, 6.7 |
| | Rolls for each shard | 0 | 1 |
| A broker runs 10 ms in 100 | p99 after 15 s | 3.8, 3.8, 3.8 | 3.9, 4.1, 4.1 |
| | Seconds until it was quiet | 7 | 6 |
| A broker pauses 3 s in 8 | p99 after 15 s | 3.9, 3.9, 3.8 | 3.8, 4.2, 3.9 |

With all disks slow the rival leaves two of them, and the other four must carry half as much again. We had set that drill's limit at 500 ms, for two syncs, and neither design met it.

## What each rule is for

| Rule | Without it |
|---|---|
| A slow disk that is idle is probed | It looks slow for ever. Prompt disks are not probed, so a healthy node writes nothing more. |
| A broker that uses 1.5 times the others' CPU, or 85% of a core, is loaded and not sick | A hot shard would drive out one broker after another. |
| A broker that lost its shards by a pause is sick at once | It is behind at only one look in six, and never runs up a debt. |
| A lane's alarm rings at random times | A model showed a tick of 100 ms fall in step with a CPU quota's period. |
| A sick broker returns when the others are loaded or silent, and half always stay | Its leaving could be the overload. |

The simulator's `tests/sickness.rs` plants the first three flaws, and a verdict without peers.

## Silence

One heartbeat for a lane made ten a second affordable, so seven missed ones are 0.7 s. A frozen broker's last shard served again after 0.86 s, where it was 2.3.
A claimer that still recovers a shard keeps its 2 s: its only heartbeat is its fence, and each repeat of that fetches part of the tail again.
With 5% of all packets lost for a minute, no shard moved. Thirty minutes were not tried.

## What went wrong

- **Lost packets make every link look sick in its turn.** At 5%, 1,024 shards rolled 11,677 times in a minute. The tolerance now follows the peers' worst delay of the last seconds, which left 4,263 in another run on a crowded machine. [A later rule](false-verdicts.md) left none.
- **A crowded machine makes brokers sick for real.** With six times more work than cores, a scenario that had turned the balancer off saw its topic move. `balance = false` now forbids that too, and the scenarios keep 2 s of silence.
- **There 0.7 s also fed a storm.** With four times more work than cores, brokers deposed each other for 35 s after a zone's loss, and sends timed out. A successor that has itself been 0.1 s late now waits six times that longer, up to the old 2 s, as in Lifeguard. Only the simulator has shown what that gains.
- **A roll for size relied on the old limit.** It waited while the seats were slow, and when all are slow, none is any more. It now looks at the age of the queues.
- We took a failing simulated drill for a false verdict among slow disks. That node had in fact read nothing for 2.8 s.

## Limits

Most of the disks or brokers being slow counts as load. With three nodes a slow disk has no substitute. Clients that call a silent broker directly still wait for their keep-alive; [the door](door.md) frees them.

No test shows starved brokers deposing each other, since that depends on how a whole machine is scheduled.

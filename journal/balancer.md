# A balancer that would rather wait

**Verdict.** Load is counted in messages. Shards move only when a broker is 18% over the mean or 30% under it, and never because of an overload that is everybody's. A lane whose work waits is relieved by a rule of its own. **This stands.**

## The problem

Under Zipf traffic the busiest broker must come within 25% of the mean, and nothing may move while the load is steady or through
an overload of 30 s. Each move stalls a shard's topics for some tens of milliseconds, so a needless one is a small failure.

## What it does

Every lane counts its shards' publishes and deliveries, and puts them in etcd every 5 s. The first available broker reads them and
publishes wishes, which their targets carry out as ordinary claims. Moves begin when a broker is 18% over the mean or 30% under it,
and go on until no two differ by 10%. The gap between those figures is what lets it settle.

| Measure of load | Verdict |
|---|---|
| Number of shards | That is what hashing gives at first. It cannot see a topic with a ninth of all traffic. |
| Processor time | Not built. A lane shares each system call among its shards, and is half busy at a fifteenth of its capacity. |
| **Publishes and deliveries** | Chosen, with a small charge for an idle shard. Bytes are not counted, and nor is a broker's size. |

## It moved shards that were already even

The drills' logs showed the same two lines in every run: 91 shards moved 12 s after a steady load began, and 26 more 6 s later.
Afterwards one broker had 842 topics of 3,600.

Each lane measured from its own start, and the balancer read the loads just after writing its own. So when load rose everywhere, it
saw its own new rates beside the others' old ones. We had guarded against this by acting only on an imbalance "seen twice", but
the two looks were 2 s apart and saw the same measurement.

Now every lane measures the same five seconds of the wall clock, and the balancer reads a second later. An imbalance must last
12 s, which is three measurements. A broker with no shards at all gets some after 2 s. Clocks that differ bring the old error
back only in part, and the 12 s cover that. The same load now moves nothing.

## It moved shards because of an overload

With that fixed, 30 s of overload still moved 220 shards. An overloaded lane reports what it managed, and which topics get through
is an accident of whose queue is longest.

| Option | Verdict |
|---|---|
| Wait a minute before any move | Not built. Simplest, but a broker that is merely hot would wait as long. |
| Never move a shard to an overloaded lane | Not built. The lanes whose clients' queues have drained look idle, and would still be given shards. |
| **Ignore measurements while any lane is overloaded, for up to a minute** | Chosen. No shard moves in the drill. The earlier rates stand, so a failover's imbalance or a new broker is still dealt with. |

A lane is overloaded if it had to leave input unread at three of a period's twenty ticks.

## It gave starved brokers more

[At full size](where-the-time-goes.md), two brokers that had lost half of their cores carried 33,000 messages a second where the best carried 158,000. The balancer took them for idle, and raised them from 25 and 26 shards to 31 and 33. By reading, they did not even count as overloaded, because a starved lane can read all its input in each of a few long turns. [Standing aside](gauge.md) did not apply either, since that needs peers which are not loaded.

Three things changed, all in `lane/src/balancer/relief.rs` and its caller. No format did.

- **A lane also counts as overloaded if its work waits for 50 ms on average.** The measure is the one by which it would stand aside: how late it wakes, and its shortest round trip to storage. So a full network counts too.
- **What such a lane carried is taken as its capacity.** After two measurements in a row it gives up shards until two thirds of that are left. What is asked of its shards is guessed from the other lanes' shards, so a lane that is five times too slow needs one step and not four. A shard with most of the load stays, and its neighbours leave.
- **Its broker is then given nothing for two minutes**, and twice as long after each relapse. Otherwise the count of messages would hand the shards straight back.

The earlier lesson still holds, so relief comes only while at least half of the brokers keep up, or to a lane that carries under half of what the median lane does.

| Option | Verdict |
|---|---|
| Weigh each broker's messages by a factor that grows while it waits | Not built. It needs a rule for the factor's decay, and cannot say which of a broker's lanes must give. |
| Publish each lane's delay, and compare them | Not built. It needs a new record, and under load delays differ widely by chance. What a saturated lane carries is steadier. |
| **A rule of its own, beside the evening** | Chosen. |

A model of that cluster, in the unit tests, leaves the starved broker with 7 of 24 shards after 10 s, and then moves nothing. The simulator's drill `OverworkedBroker` demands that such a broker loses shards and gains none, and catches the old rule as the planted bug `FeedTheStarved`. The drill `starved-in-an-overload` has real processes, but its one run, on a busy machine, showed no gain of this rule alone: the broker stood aside 0.3 s before the balancer relieved it. The rule has not run at full size.

## It planned moves to a dead broker

On 42 brokers, default Java consumers once stalled for 4.1 s in a run in which one broker was killed and came back. The balancer's log showed a plan 2.6 s after the kill, with ten moves to the dead broker.

Only a shard's first three successors hear the witnesses, so among 42 the balancer had heard no accusation. The dead broker still had its record, and no shards, which is how a newcomer looks. The owners silenced their ordered consumers for a move that never came, and gave up after 4.1 s. When the broker returned 8 s later, it found the plan and claimed those shards, by then without any quiet.
No drill had shown it, because among six brokers every one is a successor of some shard of every other.

- The balancer plans nothing for a broker from which a shard has been taken without a plan, for as long as a lease and 2 s. It reads that from the shards' records, so nothing new is sent.
- It replaces a plan at once whose targets have all failed or restarted.
- A broker makes no move of a plan that it has only found at its start, unless the owner invites it.

We first blamed the broker's return, since the client reported the stall just then. That was its first report, which covered all the time before.

**Tests.** `no_move_is_planned_to_a_dead_broker_while_its_lease_lasts`, with the planted bug `plan-for-the-dead`, and `a_broker_claims_no_shard_for_a_plan_that_it_has_only_found_at_its_start`.

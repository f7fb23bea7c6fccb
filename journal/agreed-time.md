# A broker goes by the time that most machines agree on

**Verdict.** A broker's wall time is the time since boot plus an offset, which only most of all machines can change. This stands.

## The problem

Each broker went by its machine's clock, and only asked the others whether it might delete. One wrong clock therefore still delivered delayed messages early, made a coordinator forget transactions' endings, and, if it was slow, dated messages so that they expired once it was mended. With a clock that was a day behind, 0 of 1 messages that had an hour to live came.

## The rule

Every 10 s, or sooner in a small cluster, and at once when its own clock is set, a broker asks each active storage node and each listed broker for its machine's clock. Release 0.1.0 answers that question too, so nothing depends on the cluster's level. Nodes with one host have one vote. On loopback each has its own, so that the rule can be tested.

That was 33,000 connections a second among 1,000 nodes. So beyond 64 machines, a broker whose time is borne out asks 32 of them, drawn anew each time. If at least 16 agree with it, and three quarters of those that answer, it asks no more. Otherwise, or if its own clock has moved by half a millisecond, it asks all. A sample never moves the time. Asking all less often was simpler, but a frozen machine would have stayed behind for 100 s.

Let *m* be a majority of all machines, the silent ones included. If *m* have answered, the true time lies between the *m*-th latest and the *m*-th earliest answer, provided that most clocks are right. The broker keeps its time while that is within a second of those bounds, and otherwise moves it to the nearer bound. So it only ever moves towards the truth. If the machine's own clock agrees with both bounds, it takes that, since it knows it most exactly. When it takes another machine's, it dates that answer at the end of its round trip. At first it took the middle, and the promise check saw 2 of 5,719 delayed messages come a millisecond early.

While too few answer to outvote one wrong clock, the time [comes with a span](bugs/one-clock-won-while-a-node-was-down.md), by whose two ends messages are dated and judged.

A broker that has no time yet takes no shard and no device, is not ready, and stands aside as one without storage does. It also refuses the HTTP requests that date a message or name an age. The first version forgot those: an independent test had such a broker, a day fast, expire a message that was seconds old.

## Options

| Option | Outcome |
|---|---|
| Follow whoever answers. | [Tried earlier](bugs/one-fast-clock-deleted-early.md), and taken back: a right clock followed two fast nodes. The planted bug `silent-clocks-do-not-count` is this. |
| Correct the machine's clock by a difference. | Tried at the same time. Messages that were dated between a jump and its correction expired at once. An offset from the boot clock has no such moment. |
| Demand that most clocks lie within a second of each other. | Not built. A cluster whose clocks nobody keeps in step would never start. The bounds give it the median. |
| Give no broker a time until most of all nodes answer. | This was the plan. It breaks promise 8: if the lost rack has half of the nodes, no broker that restarts would serve. After a cold start, brokers that are listed but gone would also count against the others for 10 s. |
| **Let a first time come from those that are present.** | Chosen. It needs as many storage nodes as a write does, and two machines. A tie of four or more is decided without the broker's own vote, and a tie of two waits. |
| Move only if the broker's own clock agrees with the majority. | Not built. It would protect a broker from storage nodes with bad clocks, but a machine that is frozen for an hour and not corrected would stay behind. |

A first time from those present is right unless several machines are wrong. So the old guard stays for just that case: no limit drops a message until most of all machines have borne the time out, or every machine outside one rack. An independent test showed the need for that second way: with a large rack lost, a subscription at a restarted broker waited at its first expired message. The plan was to delete it, with the coordinator's extra hour, which stays because `standalone` has only one clock. The keeper's correction of restore points is gone.

## Cost

A broker needs the storage nodes' HTTP ports to start serving. If some node is silent and those that answer are no majority, its start takes a second longer. The clocks of storage nodes now count: if most machines are wrong, every broker follows them, where before only the brokers' own clocks mattered.

## What checks it

`control/src/clocks.rs` runs 5,000 histories of 20 comparisons for each of its two claims, with random silences and errors of up to a day. The cases in `expiry` move real processes' clocks. The simulator does not run this rule. It still lets a lane's time jump, which now stands for a majority that is wrong.

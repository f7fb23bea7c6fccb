# The console surveys the cluster, and asks the lanes nothing

**Verdict.** While the page is open, its broker reads every node's metrics on a thread of its own, and asks the lanes nothing. **This stands.**

**Problem.** One page must show 40 brokers, 80 storage nodes and 50,000 topics, live. It is opened when things are going wrong, which
is when lanes and etcd have least to spare. And the first thing on it, "is the data safe?", must not be wrong.

## Where the numbers come from

**Chosen.** While a page is open, its broker reads every node's `/metrics` once a second, on a thread of its own, over kept connections.
From brokers it also reads a bulletin: alerts, two top-ten lists and new takeovers. All viewers get the same bytes. A node that hangs
delays a round by 0.4 s at most. Five minutes after the last view it stops.

The lanes do three things whether or not anyone watches. Each publish is counted in a histogram: 4 ns in a loop of its own, against
some microseconds for the message. Housekeeping, which visits every topic anyway, offers each to the top-ten lists. A takeover notes
five times and its decision. A backlog used to be summed over every ack hole, so a cursor now keeps that sum.

Measured with 40 brokers, 80 storage nodes and 50,000 topics at 2,000 messages a second, on 14 cores of one machine, in three
alternating pairs of 10 s. CPU in milliseconds a second:

| | Nobody watches | Watched |
|---|---|---|
| The survey's thread, on one broker | 0 | 12.6, 12.9, 15.0 |
| A lane (mean of 39) | 31.4, 35.8, 36.2 | 34.0, 33.7, 34.9 |
| Another broker's control thread | 1.5, 0.9, 0.9 | 1.2, 1.2, 1.3 |
| A storage node's HTTP thread | 0.4, 0.2, 0.4 | 0.5, 0.5, 0.4 |

The page's answer is 26 kB. In an earlier run, the first one came 34 ms after the first request.

**Rejected by reasoning, never built.**

- *The browser asks every node.* It needs to reach 120 ports, and to trust 120 certificates.
- *Nodes write their statistics to etcd.* That is 120 writes a second for ever, in the way of takeovers, and goes blind when etcd does.
- *Asking lanes for their topics at each refresh.* The cost would grow with topics and viewers, on the threads that matter.
- *Surveying on the control thread.* Its 13 ms come in one burst, in which a takeover's swaps would wait.
- *Keeping takeovers in etcd.* They would outlive their broker, but make the swap that ends a failover larger.

## The verdict

The exact answer takes a scrub of every disk. The console instead combines what each running node says that it lacks with what etcd
says each absent node held: the node's index of keys, one node a second at most. Generations that Qa absent nodes share may have no copy
in reach. Absent nodes that share none are only a warning, which matters when a rack is down.

It may err towards worry, and says "safe" only of what it has seen. Looking at it, and rereading it, found two mistakes. A node that had just died
with only *open* seats counted as holding nothing, for the seconds until its generations closed and were counted again. And a dead
broker's record expires, so the page said "3 of 3 running" with the fourth one dead.

One gap remains. Every generation is "behind" for a moment when it closes, so a node that was level may be behind for 3 s before that counts.

## The page

Plain modules and one style sheet, 660 lines, included in the binary. A framework would need a build step or a vendored
bundle, to save the 15 lines that patch the DOM. Clients choose topics' names, so text never becomes markup, and the content security
policy allows only our own files. The tests drive Debian's Chromium through its DevTools pipe, which needs no driver and no crate, and
fail on any uncaught exception.

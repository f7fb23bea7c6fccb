# Two tests failed in their set-up, for no fault of the product's

**`archive/lost-node-has-no-history-to-repair`** failed three runs of four with "closed generations stay". It waited until the disks had only one generation. But the generation with a shard's snapshot stays on the disks by design, and is often closed. The disks held only 4 KB each then. The case now waits until they hold under a megabyte of messages. Its verdict is unchanged, and a model tester who had not written the change has checked it.

**The scenario `behind`** failed once on a machine with a load of 175, whose host also withheld half of its processors. A broker was silent for over 2 s while the backlog was being published, and was rightly replaced. The scenario judges a kill, and counts any other move as an eviction. So it now gives a silent broker 20 s, as it already turned the balancer off.

# Two waits that are the price of a right answer

**Verdict.** After a power cut, a shard waits for an absent seat, and a roll call for two absent nodes, because going on could lose messages. **This stands.**

A fault should cost seconds. These two last until a node returns or an operator speaks, and each must. In both, two situations that the promises
cover look exactly alike to every running node, and going on is wrong in one of them.

## A storage node does not return from a power cut of everything

A generation has the seats A, B and C. After the power cut A and B run again and lack some entry, and C is silent.

1. C is dead, and the entry was never confirmed. Going on is right.
2. C is only late. The entry was confirmed by A and C, and A has come back on a disk that is a few seconds old. Only one disk is bad, so promise 1
   holds, and going on would lose an acknowledged message.

A and B have the same bytes in both, and [a disk that is only seconds old cannot know it](bugs/an-old-disk-admitted-nothing.md). So the shard waits for C, or for
`ledgerline storage forget`. Only waiting for all three seats at each publish would avoid this, and then any slow node would stall every publish.
[Doubtful denials](doubtful-denials.md) has the rule, and `hangs/power-cut-loses-a-node` shows the wait.

## Two storage nodes are absent after a cold start of etcd

1. etcd came back with all its data. Going on is right.
2. etcd was restored from a backup. A generation that it has forgotten confirmed messages on just those two nodes. Going on would serve a shortened history.

etcd and every running node have the same bytes in both. So the roll call waits for one of the two, or for `ledgerline cluster skip-absent`.
[The roll call](roll-call.md) has the rule, and `hangs/two-absent-at-a-cold-start` shows the wait.

If the absent nodes are all of one rack, [the roll call does not wait](bugs/a-lost-rack-stopped-a-cold-start.md).

A third wait needs no operator: [a roll that meets the loss of etcd](bugs/a-roll-waits-for-etcd.md) ends when etcd returns.

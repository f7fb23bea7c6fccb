# Seeds that still fail

A seed replays only at its own commit, with its flag: `sim --replay SEED FLAG`.
Those that begin with 42 fail at `649cfcc6`, those with 28 at `1620a49e`, those with 93 at `60d73d47`, those with 91 at `f1970df3`, and the others at `451d1bec`, unless their section names another.

The controls below ran on a scratch build, which fails each seed at the same instant, and can change one setting from the moment of healing on. Their times are those of the whole run.

## One with devices at a981f40c

**27259200000868 `--devices` was a wrong answer of ours, and [is mended](a-skip-forgot-an-id-that-was-still-sought.md).**

## One with schemas at 0d50867c

**82056600001711 `--schemas` is the checker's fault, and the checker is not mended.** After healing, `diligent` seems still to be owed the second entry of generation 11. A build that prints each drop, and replays the seed exactly, shows that the namespace's backlog limit of 111 bytes skipped that generation. It may, since generation 12's 161 bytes were unacked. The entry is still stored.

The checker learns of such a skip only from the ledger's trim, and expects that within 120 s. But the place of a reader that has left holds the ledgers for two minutes, by a clock that is slow in this seed, and has waited about 100 s when the run ends. A backlog limit usually passes such a place. It does not here, where the topic has chunks, so that the messages' sizes must reach the limit too. That keeps more than it must, for those two minutes. We did not trace why the sizes fall short.

| Control | Result |
|---|---|
| The topic's feed holds nothing back, which was our first guess | It still fails. |
| Absent readers' places hold nothing back, for the last 13 s | It passes. |

To mend it, `first_owed` must count an absent reader's place among what holds a ledger back.

## Four of 45,000 at 88444210

None needs a flag.

**42796000023599 is mended.** [The last member saved the catalogue alone](the-last-member-saved-alone.md).

**42796000004489 is mended.** [A deposed owner vouched for the archive](a-deposed-owner-vouched-for-the-archive.md).

**13793500015516 is mended.** It was [an admission that was older than its feed](an-admission-was-older-than-its-feed.md).

**13793500007515 was the checker's fault.** It [demanded a promotion from an emptied far disk](the-checker-promoted-from-an-emptied-far-disk.md).

The planted bug `restart-does-not-fence` now gets the fault `StrandOwner`, with which seed 138 catches it. In the usual mix, none of the first 3,000 seeds does, and the test no longer shows that any would.

## One of 100,000 at 8bf25826

In 397400064310 a storage node has not caught up at the end. Its repair is limited to 20,000 bytes a second, and it has pulled 2.39 MB in the 120 s, which is exactly that rate. So the settings give too little for its 1,466 generations. No control was run.

A run with `--backups` on a working tree of the same day found that a broker which no client can reach did not stand aside in 90 s. Its only client looked it up at seconds 19 and 38, and then only dialled it. [Two lookups could fall one look short](seldom-lookups-never-added-up.md#two-lookups-were-not-always-enough), which is mended. The seed died with that tree, so only a unit test with its times shows this.

## Eleven of 100,000 at 3b239131

**All eleven are traced and mended.** Each seed is 620601000 followed by the digits below, and needs no flag.

| Seeds | What the checker says | What the replay shows |
|---|---|---|
| 01693, 22989, 26717, 41005 | A scan is delivered twice at QoS 2. | All four begin at level 1, are finalized, and have a cold start or a rebuild among their faults. It was [a packet ID without a digest](an-id-of-level-1-had-no-digest.md), and all four pass with that mend. |
| 41259 | Without one rack, billing lacks an invoice. | It is [a known loss of level 1](gos-plain-ack-covers-an-aborted-one.md): a Go worker's first ack in a transaction never left it, and its plain ack covered that scan. The simulator meant to spare level 1 such acks, but asked for the level before it was set. It now withholds them only while a worker's first ack is unconfirmed. |
| 55896 | After healing, a producer cannot look its topic up. | [A forgotten seat took a copy](a-forgotten-seat-took-a-copy.md), which is mended. |
| 82938 | A storage node is still behind on one generation at the end. | [Two targets stole the last repair from each other](two-targets-stole-the-last-repair.md), which is mended. |

Four more were the checker's faults: 36079 and 99503 [took a deposed consumer for an attached one](the-checker-took-a-deposed-seeker-for-a-rival.md), and 69170 and 77413 [overlooked a lookalike's chunks](the-checker-overlooked-a-lookalikes-chunks.md).

Two more fail at `2f9c839c`, with a consumer that cannot subscribe after healing. In 79219200000573, `append_bytes` is 4, all three disks stay behind, and a shard is still being fenced after two minutes. In 79219200001602, a shard is stuck on two lost disks after several rebuilds.

## Three of 100,000 at d3a8b05a

**Closed**, since [entries are now counted](../counting-drops.md), and messages only estimated. 75567700001000, 75567700020769 and 75567700036103 count 411 of 417, 18 of 21 and 37 of 38 drops. A dump of the sizes at each drop shows [sums of unlike batches](a-new-limit-miscounted-its-drops.md) that a cursor or a read had cut by an estimate. No message is dropped wrongly.

At `9af10609` one of 100,000 fails in the same way: 39878200016295 counts 172 of 175.

## At 980d58b8

In 24604300022326 `--billing`, a generation seemed to open with a seat on a lost disk. It had opened before that loss, and had confirmed nothing. One rebuild gave it up, a second brought it back, and the checker took the next claim for its opening. It now reads that from the swap, and the seed passes.

In 75014800023017 `--backups`, a feed's subscription is still owed a message after a rack's loss. [Its settings give too little](#the-settings-give-too-little): deliveries never stop, but the read budget is 114 bytes. Left to run it passes at 162 s, and with the default budget at 26 s. The scenario is unchanged, so such seeds can still fail.

## Three of 100,000 at e59ec510

Each passes with its mend. 93981400081643 was [a trim that stopped the uploads](a-trim-stopped-the-uploads.md). 93981400083275 and 93981400095294 were the checker's two faults in the next table.

## Five of 100,000 at cab204dd

| Seed | What the checker said | Cause |
|---|---|---|
| 55844700034070 | A shard is stuck, since messages may have been lost with two disks. | The product's: [one bad node counted twice](one-bad-node-counted-twice.md). |
| 55844700094922 | `diligent` is still owed a message. | A backlog limit had rightly skipped it, but [replayed chunks held its ledger](replayed-chunks-held-their-ledger.md), so no trim showed that. |
| 55844700004631 | 225 messages are dropped, and 224 counted. | It looks like [the other miscounts](a-new-limit-miscounted-its-drops.md). No control replays it, since their mend changes its run from the fifth second on. |
| 55844700027538 | Repair leaves an entry with one copy. | The checker's. A control counted one copy before the move and one after. The other had gone with a node that was lost along with the store, and that the rebuilt record does not name. Until that disk is made up for, the check now demands that a move keeps as many copies as there were. |
| 55844700082196 | A generation is trimmed without a retention. | The checker's. A rebuild undid a merge, and all 35 entries were back in the volume's four parts. It now counts the parts. |

## Three of 100,000 at 649cfcc6

| Seed | What the checker says |
|---|---|
| 42637600063533 | A state entry is on none of its holders. [The simulator spoiled too many disks](a-repairs-target-counted-as-a-copy.md), which is mended. |

## One at 1667d346

It is mended: the parts of a tail now double up to 1 MiB, which is where they begin with the default settings, so no real cluster was affected. With that change the seed passes at its own commit, in 215,500 events against 741,744.
`a_tail_is_not_fetched_an_entry_at_a_time_however_small_appends_are` is its test.

| Seed | What the checker says | What its replay shows |
|---|---|---|
| 41854200001483 `--devices`, at `1667d346` | A producer cannot attach after healing. | A takeover of shard 0 lasts from 34 s to 165 s. It reads one seat's tail an entry at a time, since `append_bytes` is 9, and each request waits behind other shards' appends to that slow node. |

## At 1620a49e

All three are mended. Two, like two of those at `649cfcc6`, were [a limit that dropped early](a-limit-dropped-on-estimates.md). The third was [an idle window](an-idle-window-kept-the-read-budget.md).

## Five of 100,000 at 60d73d47

| Seed | What the checker says | What its replay shows |
|---|---|---|
| 9300000026957 | A device's will comes twice. | [A release overtook its ack](a-release-overtook-its-ack.md), which is mended. |
| 9300000012067, 9300000064270, 9300000088324 | A feed's subscription is still owed a message. | Read budgets of 109 to 119 bytes, and deliveries among the last events, as in the family below. No control has been run. |

## The settings give too little

**[Mended](an-idle-window-kept-the-read-budget.md)**, though these seeds died with their commits. In these the read budget is about one read, where the default is 128 MiB. Every consumer that is behind still gets new messages in the last 20 s.
But reads go one at a time, one that brings more than it reserved is dropped and made again, and all reads pause for seconds at a time. By our reading, an idle window then holds the whole budget until it is swept.

| Seed | Read budget, bytes | Left to run, passes in | With the default budget |
|---|--:|--:|--:|
| 9100000010070, which reads from a bucket | 1,942 | 180 s | 39 s |
| 9100000064030 | 122 | 284 s | 44 s |
| 9100000081774 | 125 | 176 s | 40 s |
| 7710002002488 `--billing` | 112 | 212 s | 53 s |
| 7710003007551 `--routing` | 234 | 199 s | 24 s |
| 7710003010650 `--routing` | 105 | 172 s | 21 s |
| 7710003011789 `--routing` | 105 | 252 s | 33 s |
| 7710005003350 `--devices` | 198 | 195 s | 36 s |

In 7710005005819 `--devices`, billing lacks an invoice. Its state window is 16 bytes, a transaction takes about a second to begin, and two workers' acks conflict, so that 22 of 26 requests to end one are aborts.
Left to run it passes in 205 s, and with the default window in 53 s. We did not trace each conflict.

## The simulator's own faults

Both are mended as the last column says. The seeds died with their commit, so neither has been replayed.

| Seed | Lacks | What the replay shows | What would mend it |
|---|---|---|---|
| 7710001042710 | The end of routing's transaction | A wall clock jumps, so the coordinator finds the transaction's block 15 hours old, and forgets it, as it may after 6. It answers `TransactionNotFound`, which the depot ignores, and so asks for ever. | The depot must take that for an unknown ending, as billing's worker does, and its history must allow either. |
| 7710003006173 `--routing` | A generation's deletion | The generation holds only routing's topic and its table's newest blocks, which retention may keep. But all 129 blocks were appended after a rebuild had made the shard stray, when `Checker::on_append` returns early. So it takes their ledger for a plain topic's. | Note the compacted ledgers before that return. |

## Older seeds

These fail at `dbfafe4d`.

| Seed | What the trace shows | Our guess |
|---|---|---|
| 84555700015057 | It showed [a starved read](a-backlog-kept-the-read-budget.md), which is mended. All 17 consumers now advance, but the seed's read budget of 132 bytes allows one entry for each round trip, 40 a second among them all, and they do not finish in 120 s. | The scenario asks for more than its settings can give |
| 1413200054855 | A broker that no client can reach does not stand aside within 90 s. Its only client dials it again and again, but looks it up just once in that time. It takes two lookups within a minute, since one may be a monitor's. | The product's, and [mended](seldom-lookups-never-added-up.md) from the second lookup on |

Eight others are mended. One was [a wrong last ID](the-last-id-named-a-void-entry.md). Four were [a loop of snapshots](../merges.md#what-went-wrong) under merging, and two a gap in the checker that is described there. In 84555700011342, a node with a new disk and no rack was refused its own old seat, which no other node was fit for.

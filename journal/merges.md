# Merging old generations into volumes

**Verdict.** Storage nodes merge a shard's old generations into *volumes*, with the pull that repair uses. A volume is an ordinary closed generation under a number of its own, and brokers move no entry. **This stands.**

    scripts/growth age --topics 49 --hours 87600
    scripts/growth age --topics 1950 --hours 4392 --hours-a-second 4
    cargo test -p model --test merges -- --nocapture

**The problem.** Each hour of each topic stayed in etcd, in its broker and in every generation's contents. 50,000 topics would have taken 22 GB of brokers' memory after six months.

**The roofline.** An ID names the generation in which its message was confirmed, and IDs may not change. That is three bytes for each topic and hour: 13 GB for 50,000 topics and ten years.
No packing puts that in brokers' memory, so it must be paged. All else can follow the logarithm of the age.

## The options

All but the chosen ones were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who copies | Each seat pulls from the sources' holders. The pace, the spare room, the way past the journal, reading back and vouching were all there for repair. | A thread of the owner, with a new request to scan. Every byte would cross a broker, its write links and the journals, which are what the tail depends on. |
| A volume's name | A number that a roll leaves out, under the owner's tenure. The lineage, fences, watermarks and etcd's keys need no change. | The last source's number and a fresh tenure: one more record of lineage for each merge, for ever. A stale read would also have found other entries under the same number. |
| Restarts during a merge | They end it. The last swap requires each seat's node to be the run that it was at the draft. | Repairing drafts. A node could then not have caught up until they were copied. |
| Trims during a merge | A chain lets go of all that is being merged, or of none. Its start still moves. | A first live entry for each ledger of a volume, which a takeover would need a page to place. |
| The index | One entry for each topic, read whole, of up to 50 KB. The oldest message takes two reads. | A tree, with closing times. The timeline already bounds a seek by time. |
| Pages in memory | Only the 256 ledgers around what is needed, until housekeeping finds no need. | A cache with a budget. It would have had to pin what is in use all the same. |
| A quiet topic's last ID | In the volume's record, only for ledgers without a successor. | The state's anchor, which a crash can leave one ledger behind. |
| Links and seals, which rewrite nothing | | Kept for the case that merging breaks the gate. |

The owner merges the neighbours that are most alike in size. With a limit of 16 and a roll each hour, the policy alone gives this:

| A shard's bytes an hour | 183 days: most records, rewrites of a byte | Ten years |
|---|---|---|
| 10 KiB | 22, 4.2 | 27, 7.4 |
| 1 MiB | 24, 4.6 | 28, 7.7 |
| 1 MiB, if a volume takes an eighth of the history, and not a quarter | 31, 4.9 | 37, 8.5 |
| 30 MiB, with an eighth | 75, 4.8 | |
| 1 GiB, with an eighth | 475, 1.8 | |

A record of over 64 MiB waits a week, and a volume ends at 16 GiB. So a busy shard's records still follow its bytes, at a ninth of their earlier number.

## Figures

One real shard, with its share of 50,000 or of 2 million topics, in memory. Each roll set the brokers' clocks on by an hour, and each topic got about one message in it. The first day had merges too.
These are medians of three, without huge pages, on a machine with a load of over 100, so the times are rough.

| | 49 topics: a day | Ten years | 1,950 topics: a day | 183 days |
|---|--:|--:|--:|--:|
| Records | 14 | 24 | 12 | 16 |
| All of etcd's keys and values, KB | 13.4 | 23.8 | 174 | 258 |
| The owner's memory, MB; an idle broker has 8.7 | 9.7 | 10.2 | 17.1 | 34.3 |
| A storage node's memory, MB | 7.0 | 9.9 | 12.9 | 16.7 |
| A takeover, ms | 20 | 18 | 63 | 118 |
| A cold start, s | 2.1 | 3.4 | 2.5 | 4.4 |
| The oldest message, ms | 6 | 10 | 11 | 11 |
| A seek by time, with the client's backoff, ms | 108 | 106 | 103 | 107 |

**The memory of many topics misses twice the first day's:** beyond an idle broker's, it is three times. Of the 17 MB more, 9.4 were charged as fixed bytes, which merged history is not.
They are probably the fingerprints of the killed producers, which go after six real hours. We did not check that.

The histories were built with an eighth, and merged further with a quarter before these runs. With an eighth, etcd held 30 and 469 KB, which is over twice the first day's. The price of a quarter is that expired bytes stay twice as long.

**Merging at its full pace missed the gate in two runs of three.** `scripts/bench merging 60000 16` ran on a quiet machine, with a backlog of 2,500 MB and disks that went from 76% to 87% full.
The publish p99 was 9.7, 13.4 and 11.6 ms, against 7.6, 5.0 and 6.4 with a limit of 0. The generator was busy in both misses, and in one of the others. The storage nodes took a further core of the eight, to copy about 430 MB.
Try a slower pace and gathered reads before links and seals.

## What went wrong

- The model was written after the code. It holds in 204,617 states, and catches six shortcuts. Its first failure was its own: it let a node catch up without the sources that a volume had just replaced, which a rebuild may list again. Real nodes repair those until their records go, and must.
- A resend's receipt lost its ID, because only the pages of a producer's first and last fingerprint were read. The simulator found it in 1,500 seeds, before it landed.
- A shard rolled without end when its snapshot was larger than a generation. A snapshot was written so that old generations could be merged, filled new ones, and so called for the next. It is now written only if it frees at least twice the generations that the last one filled. Four seeds in 200,000 showed it, each as something else: a node that stayed behind, or a client that could not subscribe.
- The checker learnt that a backlog limit had skipped a message only from its ledger's trim, and a volume's ledger is trimmed whole. It now accepts the skip of a message that is beyond the limit if its volume has a later one that is not. The same goes for a size limit that moved the start before a Shared subscription was made, or sought back.
- Fast rolls showed [an older bug](bugs/a-waiting-receipt-lost-its-id.md).

## What is left

- The lineage still gains a record of about 75 bytes at each takeover, for good.
- A merge reads each ledger of each source by itself, as repair does. With one message for each topic and generation, that is a read for each message.
- A takeover ends a merge, so a shard that moves more often than its largest merge takes never finishes that one.
- Going on from an old backup with `accept-loss` now gives up whatever was merged since, however old. A rebuild keeps it.

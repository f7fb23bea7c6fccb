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
| 10 KiB | 30, 4.8 | 33, 8.0 |
| 1 MiB | 31, 4.9 | 37, 8.5 |
| 30 MiB | 75, 4.8 | |
| 1 GiB | 475, 1.8 | |

A record of over 64 MiB waits a week, and a volume ends at 16 GiB. So a busy shard's records still follow its bytes, at a ninth of their earlier number.

## What went wrong

- The model was written after the code. It holds in 204,617 states, and catches six shortcuts. Its first failure was its own: it let a node catch up without the sources that a volume had just replaced, which a rebuild may list again. Real nodes repair those until their records go, and must.
- A resend's receipt lost its ID, because only the pages of a producer's first and last fingerprint were read. The simulator found it in 1,500 seeds, before it landed.
- Fast rolls showed [an older bug](bugs/a-waiting-receipt-lost-its-id.md).

## What is left

- The lineage still gains a record of about 75 bytes at each takeover, for good.
- A merge reads each ledger of each source by itself, as repair does. With one message for each topic and generation, that is a read for each message.
- A takeover ends a merge, so a shard that moves more often than its largest merge takes never finishes that one.
- Going on from an old backup with `accept-loss` now gives up whatever was merged since, however old. A rebuild keeps it.

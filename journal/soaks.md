# The simulator's long runs

**A record of past runs.** `make soak` makes a new one.

## At `e23c4ba`

**At `e23c4ba`, 3 of 200,000 fresh seeds failed, and so did 3 of 100,000 more that restore the metadata.** The runs began at 24862900000000, 77072500000000 and 42349700000000.
None was seen to lose a message, and all six have since been mended. The seeds marked † need `--faults restore-metadata`.

| Seeds | What is wrong |
|---|---|
| 24862900072735 | The product: [a spare copy is dropped too early after a restore](bugs/a-release-outlived-a-restore.md). |
| 42349700088490 † | Probably the simulated network: [a dead node's write reaches a restored etcd](bugs/a-dead-nodes-repair-outlived-a-restore.md). The product has no guard against it. |
| 24862900066365, 42349700060830 † | The checker: [it counts a late seek for the wrong subscribe](bugs/the-checker-counted-a-late-seek-twice.md). |
| 77072500094296, 42349700098861 † | Probably the simulated client: [it expects a message again after a seek without an answer](bugs/the-simulated-reader-trusted-a-lost-seek.md). |

At `c2a6fd2`, 4 of 200,000 seeds failed, and at four commits between, 2 of 440,000. Each of those seeds was mended in the product, or shown to be the fault of a check,
and passes now. A rare seed may also show a known issue, such as [resends that come six hours late](bugs/late-resends-looked-like-twins.md).
The longer runs below were not repeated there, and the table is theirs.

**At `388b2ed`, a million fresh seeds passed, and so did 200,000 more that restore the metadata.** The million had 8.7 billion events, 202 million entries and
1,765 simulated hours. A core runs about 30 seeds a second. A seed replays only at its own commit. To repeat the two runs:

```sh
cargo run --profile soak -p sim -- --first 29535233220000 --seeds 1000000
cargo run --profile soak -p sim -- --first 29535238220000 --seeds 200000 --faults restore-metadata
```

A clean run does not mean that no seed fails. At `7f87cef`, 16 of 410,000 did, and the runs since then have found others that were as rare as one in 700,000.
Each was mended in the product, or shown to be the fault of a check. [The journal](simulator.md) says what a seed does, what the simulator has found,
and what it does not cover.

## What the million reached

The table counts the seeds in which each fault or rare branch happened, and how many times in all. These marks were never reached, so `sim/tests/budgets.rs` demands them
with smaller budgets: ack: refused for want of memory; dispatch: a round runs out of steps; dispatch: held back for want of memory.

| | Seeds | Times |
|---|--:|--:|
| attach: a silent rival is dropped | 21,857 | 28,205 |
| balancer: an overload is sat out | 709 | 1,165 |
| broker: a client is congested | 366,617 | 109,976,307 |
| broker: a long turn delivers what it has stored | 97,124 | 2,296,662 |
| broker: gathered frames leave together | 213,862 | 3,156,106 |
| broker: input waits for a paced turn | 314,637 | 111,605,942 |
| client: a new message has the bytes of an earlier one | 510,012 | 30,668,068 |
| client: a new producer counts on from its namesake | 132,954 | 452,449 |
| client: a producer is held back by a backlog | 12,694 | 121,033 |
| client: a producer waits for exclusive access | 30,154 | 85,958 |
| client: a replaced producer comes back with sends to repeat | 44,182 | 67,454 |
| client: a resend comes too late, and is stored again | 3,355 | 26,391 |
| client: a resend is answered as a duplicate | 555,263 | 4,266,303 |
| client: a seek succeeds | 265,481 | 1,409,251 |
| client: acks an old delivery | 298,551 | 3,282,494 |
| client: an exclusive producer is fenced | 23,944 | 136,764 |
| client: counts on from the broker's number, over what it is about to resend | 117,615 | 488,802 |
| client: discards a delivery from before its rewind | 90,458 | 592,521 |
| client: gives up on a silent broker | 153,823 | 397,233 |
| client: hears that its topic has ended | 4,522 | 42,366 |
| client: sends time out | 115,430 | 280,127 |
| deduplication: a name goes with its producer | 143,380 | 357,660 |
| deduplication: a producer closes for good | 227,781 | 681,968 |
| deduplication: a replayed entry does not say who sent it | 74,632 | 348,307 |
| delays: a stretch is passed over unread | 2,218 | 6,005 |
| delays: forgotten ones are read again | 11,616 | 418,419 |
| delays: some are forgotten | 38,964 | 2,171,741 |
| dispatch: a backlog waits for its turn | 15,118 | 708,230 |
| dispatch: a read brought more than the budget holds | 85,073 | 2,207,051 |
| dispatch: a read waits for the budget | 261,529 | 33,655,422 |
| dispatch: makes sure of the shard, for a time to live | 17,073 | 56,579 |
| failover: an owner is suspected before it is accused | 101,359 | 2,571,541 |
| fault: a node dies in the middle of disk work | 99,010 | 145,560 |
| fault: a node joins late | 252,210 | 504,330 |
| fault: copy-metadata | 178,663 | 245,706 |
| fault: corrupt-disk | 154,563 | 263,011 |
| fault: cut-link | 178,141 | 310,741 |
| fault: cut-metadata | 178,057 | 308,439 |
| fault: delete-topic | 36,181 | 130,642 |
| fault: drain-storage | 208,454 | 391,540 |
| fault: elect-metadata-leader | 178,201 | 309,720 |
| fault: empty-disk | 183,751 | 319,107 |
| fault: expire-lease | 178,915 | 311,469 |
| fault: fail-disk | 179,094 | 312,088 |
| fault: fill-disk | 177,844 | 309,923 |
| fault: isolate | 179,179 | 310,080 |
| fault: isolate-one-way | 178,413 | 308,854 |
| fault: jump-clock | 170,716 | 298,782 |
| fault: kill-broker | 208,204 | 367,320 |
| fault: kill-storage | 279,446 | 727,795 |
| fault: lose-storage | 151,546 | 162,503 |
| fault: maroon-broker | 178,335 | 308,226 |
| fault: meddle | 107,898 | 167,952 |
| fault: message delayed | 491,452 | 7,701,851 |
| fault: message duplicated | 408,938 | 12,893,862 |
| fault: message lost | 374,624 | 4,598,314 |
| fault: message reordered | 413,671 | 10,609,156 |
| fault: metadata reply lost | 413,315 | 2,720,849 |
| fault: metadata request applies late | 582,211 | 3,695,246 |
| fault: metadata request lost | 633,060 | 4,662,023 |
| fault: metadata-outage | 179,542 | 308,482 |
| fault: misjudge-storage | 137,698 | 147,022 |
| fault: mislead-recovery | 66,188 | 112,717 |
| fault: more disks lost than promised | 39,951 | 39,951 |
| fault: move-shard | 195,856 | 342,600 |
| fault: none, but a broker joins and must get its share | 3,034 | 3,034 |
| fault: one alone, as a drill with a deadline | 27,188 | 27,188 |
| fault: pause-broker | 195,842 | 337,091 |
| fault: pause-storage | 208,484 | 367,178 |
| fault: power-off-broker | 178,488 | 309,904 |
| fault: power-off-everything | 179,407 | 308,003 |
| fault: power-off-storage | 208,140 | 367,395 |
| fault: reset-connection | 174,634 | 303,256 |
| fault: restart-metadata | 178,457 | 309,143 |
| fault: restore-metadata | 23,151 | 48,360 |
| fault: retire-broker | 153,681 | 252,208 |
| fault: rival-recoveries | 117,885 | 205,604 |
| fault: roll-back-disk | 142,958 | 240,954 |
| fault: send damaged in transit | 216,460 | 754,142 |
| fault: slow-disk | 177,952 | 309,995 |
| fault: split | 178,960 | 305,625 |
| fault: spoil-disks-in-turn | 143,811 | 251,068 |
| fault: strand-owner | 139,874 | 246,581 |
| fault: unsynced write dropped | 993,091 | 86,930,970 |
| fault: watch broken | 182,859 | 496,397 |
| fault: write torn | 997,379 | 130,408,501 |
| generation: closed with an empty seat | 748,916 | 1,381,855 |
| generation: closed with more seats than a write set has | 274,866 | 1,294,964 |
| lane: deposed by a fence | 47,047 | 51,807 |
| lane: refused a send to a stuck shard | 6,417 | 8,775 |
| lane: sent an isolated shard's clients on | 26,927 | 29,590 |
| operator: a deleted topic's ledger id goes to another | 10,280 | 10,280 |
| operator: accepts a shard's loss | 17,519 | 23,343 |
| operator: clears a backlog | 2,979 | 3,100 |
| operator: deletes a topic | 23,955 | 44,572 |
| operator: gives up a history that the store has lost | 47,668 | 62,138 |
| operator: gives up entries that no holder has | 10,013 | 31,032 |
| operator: peeks at an entry | 2,145 | 2,264 |
| operator: restarts the brokers with more memory | 67,976 | 67,976 |
| operator: skips nodes after a restore | 9,535 | 9,535 |
| operator: skips nodes whose disks are gone | 6,209 | 6,209 |
| operator: terminates a topic | 4,188 | 4,379 |
| publish: a damaged send | 199,806 | 434,376 |
| publish: a duplicate | 549,996 | 4,318,983 |
| publish: a duplicate by its number | 35,553 | 273,997 |
| publish: a paused producer goes on | 48,316 | 542,904 |
| publish: a send is refused for want of room | 6,417 | 8,775 |
| reader: a holder lacked the entry | 205,897 | 1,003,082 |
| reader: did not hedge to a holder that is behind | 45,929 | 597,400 |
| reader: no holder has the entry | 8,899 | 57,816 |
| reconcile: a repair was called off | 88,955 | 227,106 |
| reconcile: a source timed out | 6,398 | 10,802 |
| reconcile: holds a generation that the store has forgotten | 36,843 | 268,538 |
| reconcile: no room for a pull | 13,687 | 59,331 |
| reconcile: no source had an entry | 21,472 | 945,522 |
| reconcile: offers a copy that the record does not name | 120,224 | 382,511 |
| recovery: a seat came back with a new disk | 115,823 | 477,423 |
| recovery: a second claimer recovers the same generation | 117,047 | 162,730 |
| recovery: a silent seat's disk is lost | 34,093 | 37,885 |
| recovery: a substitute took a copy | 96,523 | 255,722 |
| recovery: a superseded claimer goes on beside its rival | 19,313 | 135,142 |
| recovery: copied entries | 361,116 | 1,293,190 |
| recovery: decided with a doubtful seat | 999,996 | 1,504,200 |
| recovery: dropped an entry beyond a hole | 13,975 | 243,025 |
| recovery: only an operator can decide | 17,032 | 945,675 |
| repair: a bad disk has recovered while the faults go on | 265,029 | 399,566 |
| repair: a lost node gets a new disk | 56,133 | 65,065 |
| repair: a node is drained to the end | 73,511 | 73,511 |
| repair: a seat moves | 776,866 | 2,651,089 |
| repair: extra holders are released | 168,344 | 1,235,339 |
| replica: append after a fence | 259,373 | 2,882,957 |
| replica: append for an earlier incarnation | 145,931 | 341,812 |
| replica: new generation under another roll call | 166,956 | 1,067,095 |
| restart: swaps are taken again within 0.1 s | 50,293 | 56,916 |
| restart: swaps are taken again within 1 s | 204,279 | 260,771 |
| restart: swaps are taken again within 5 s | 147,162 | 157,314 |
| restart: swaps wait for 5 s or more | 19,180 | 19,582 |
| restore: a disk is emptied at the same time | 14,036 | 14,036 |
| restore: a generation after the given-up ones is closed | 47,668 | 272,627 |
| restore: a generation that clients know of is lost | 38,681 | 45,057 |
| restore: a node that knows better stays down | 13,245 | 76,144 |
| restore: a repair is lost | 5,225 | 14,525 |
| restore: a shard's first generation is lost | 21,793 | 25,104 |
| restore: a shortened history is served, since an operator skipped nodes | 514 | 47,824 |
| restore: a topic has lost no generation | 27,390 | 52,545 |
| restore: a trim is lost | 4,645 | 9,466 |
| restore: several generations of a shard are lost | 11,551 | 12,914 |
| restore: the lost rolls had left all the seats | 6,929 | 7,574 |
| restore: the store is written past its old revision | 36,624 | 36,624 |
| retention: a chain is trimmed | 129,680 | 458,381 |
| retention: asks for a roll | 37,348 | 371,403 |
| retention: the backlog limit drops unacked entries | 9,364 | 36,282 |
| roll call: a node has signed a later one | 11,077 | 11,411 |
| roll call: an answer in a term that nobody has vouched for | 264,965 | 2,689,414 |
| roll call: awaits a node that the store has forgotten | 39,748 | 42,790 |
| roll: lost to a claim | 11,818 | 12,138 |
| roll: not begun without the metadata store | 185,177 | 686,110 |
| roll: repeated after an unknown outcome | 66,781 | 195,354 |
| roll: rewrote an unconfirmed ticket | 581,028 | 16,311,625 |
| state: a new owner repeats a trim | 47,863 | 77,057 |
| state: an earlier owner's unfinished commit is ignored | 99 | 106 |
| state: salvaged | 6,667 | 7,069 |
| storage: stops reading appends | 651,646 | 91,802,048 |
| storage: two jobs overlap | 998,583 | 89,206,564 |
| store: a bad sector is skipped | 27,967 | 380,600 |
| store: a write found no room | 36,659 | 80,947 |
| store: answer waits for the journal | 221,126 | 1,529,763 |
| store: append refused by a full node | 23,010 | 278,426 |
| store: copy dropped | 1,042 | 2,482 |
| store: damaged identity rewritten | 38,665 | 42,113 |
| store: damaged run | 202,795 | 617,805 |
| store: fence finds damage | 2,826 | 4,314 |
| store: fence reads the disk | 916,835 | 4,407,630 |
| store: gap in a generation file | 396,841 | 2,464,145 |
| store: generation rewritten | 925,022 | 11,357,511 |
| store: index evicted | 853,096 | 74,530,651 |
| store: journal salvaged after damage | 9,785 | 15,243 |
| swap: an earlier attempt had applied | 70,247 | 93,349 |
| swap: overtaken by a roll call | 12,934 | 17,024 |
| takeover: a rival claimed before the close | 9,850 | 10,804 |
| takeover: a tail is replayed | 414,103 | 1,177,119 |
| traffic: a publisher is throttled | 185,702 | 3,040,974 |
| traffic: a read runs out of time | 126,109 | 6,135,079 |
| traffic: a read waits for the next turn | 17,130 | 29,750 |
| traffic: a resumed client keeps its place | 48,690 | 246,212 |
| traffic: a throttled client is kept alive | 98,973 | 400,715 |
| writer: resent after silence | 27,001 | 70,161 |

## With the upgrade level and the model of a node's health

At `3b239131`, 11 of 100,000 fresh seeds [failed](bugs/open-seeds.md), in 536 s on 32 cores beside a test run. The other modes had only 2,000 or 3,000 seeds each, on earlier commits.

# The promise check's runs up to `e23c4ba`

**A record of past runs.** None was clean, because the check counted clients' known faults as broken promises.

[`make promises`](../tools/promises) records stock clients while a real cluster fails, and judges the record against
[a numbered list](../tools/promises/LIST.md). Every run of all its scenarios belongs here, whatever it found. A seed fixes the order of faults but not
their timing. "Client bug" means that an application got a wrong answer although the wire shows that the cluster did its part.

| Commit | Seeds | Scenarios | Faults | Acknowledged | Broken | Client bug | Held |
|---|---|---|--:|--:|---|---|--:|
| `e6206ed` | 2, 4, 5, 6, 10 ¹ | All eight, and three more runs ² | 1,219 | 3,397,451 | B1–B5, B7, B10, B11, D3, D10, D16, D24 | B12, D1, D5, D17, D18, D22, D35, D36 | 36 |
| `e6206ed` | 918273 | All eight | 250 | 648,663 | The same twelve, and B12 ³ | Not kept | Not kept |
| `e6206ed` | 828661 | All eight | 245 | 637,310 | B1–B5, B7, B10, B11, D3, D10, D24 | B8, B12, D1, D5, D8, D16–D18, D22, D35, D36 | 34 |
| `a6fe9ed` | 987778 | All eight | 225 | 610,131 | B1, B2, B11, B12, D24, D36; and B4, D18, D19 ⁴ | D16, D17 | 46 |
| `c95db22` | 683921 | All eight | 230 | 622,521 | B11, D24 | B12, D1, D16–D18, D22, D35, D36 | 48 |
| `c95db22` | 251376 | All eight | 230 | 575,193 | B1, B2, B11, B12, D22, D24, D26, D36 | D1, D16, D17, D35 | 45 |
| `48738a3` | 447828 | All eight | 219 | 669,858 | B11, D24 | B12, D1, D16, D17, D22, D35, D36 | 48 |
| `48738a3` | 730113, 323726, 615737 | `moves` twice, `proxy`, `tls` and `storm` ⁵ | 221 | 490,508 | B4, D5, D16, D17, D24, D25 | | |
| `c756c8a` | 96843 | All eleven | 312 | 996,683 | B1, B2, B4, B11, B12, D1, D5, D16, D24, D25, D36; and D21, D49, D70, D80 ⁶ | D17, D22, D35 | 46 |
| `2e9374d` | 57820 | All eleven | 298 | 1,030,290 | B1, B2, B4, B11, D5, D16, D17, D24, D25 | B12, D1, D22, D35, D36, D90 | 48 |
| `0037e9f` | 79031 | All eleven | 268 | 1,040,145 | B11, B12, D1, D16, D17, D24, D25, D35, D36, D90 ⁷ | D22 | 53 |
| `04649d0` | 847384 | All eleven | 300 | 1,014,515 | B1, B2, B11, B12, D17, D24, D25, D36, D90 | D1, D16, D22, D35 | 51 |
| `ab76675` | 352885 | All eleven ⁸ | 274 | 865,240 | B1, B2, B4, B11, B12, D1, D18, D24, D25, D36, D90 | D16, D17, D22, D35 | 48 |
| `529bff6` | 663312 | All but the two `known-` ⁹ | 279 | 813,576 | B12, D24, D25, D36, D49–D51, D90 | D16, D17, D22 | 53 |
| `529bff6` | 28015 | All eleven | 268 | 957,892 | B11, B12, D24, D25, D36, D90 | D1, D16, D17, D22, D35 | 53 |
| `529bff6` | 264601 | `mixed`, `moves`, `tls` | 79 | 264,588 | B12, D24, D25, D36, D90 | D17 | 51 |
| `529bff6` | 416371 | `disks`, `etcd`, `storm` | 145 | 275,072 | D24, D25 | D16, D17 | 55 |
| `529bff6` | 678996 | `brokers`, `moves`, `storage` | 58 | 296,030 | B12, D24, D25, D36, D90; and B14 ¹⁰ | D16, D17 | 47 |
| `529bff6` | 481893 | `mixed`, `storm`, `tls` | 190 | 269,177 | D17, D24, D25; and B14, D36 ¹⁰ | | 53 |
| `529bff6` | 876626 | `etcd`, `moves`, `proxy` | 50 | 308,973 | B12, D24, D25, D36, D90 | D16 | 49 |
| `529bff6` | 40435 | `disks`, `mixed`, `storm` | 174 | 251,871 | D24, D25 | D16, D17 | 55 |
| `529bff6` | 893187 | `known-network`, `known-restarts` | 10 | 211,817 | B11, B12, D1, D24, D35, D36 | D17, D22, D25 | 40 |
| `22b1b8b` | 966696 | All eight, by the check as it was at `e6206ed` | 237 | 649,432 | B11, D24, D49–D51; and B4, D15, D18, D19 ¹¹ | B12, D1, D17, D22, D35, D36 | 41 |
| `3fb3f37` | 854008 | All eleven | 279 | 1,046,026 | B1, B2, B11, B12, D17, D22, D24, D25, D36, D90 | D1, D16, D35 | 49 |
| `90ecba5` | 255693 | `brokers`, `disks`, `mixed`, `moves`, `storm`, `tls` | 231 | 595,902 | B12, D17, D24, D25, D36, D90 | D16, D22, D35 | 51 |
| `5b9db20` | 262260 | Only the fault `slow-all-disks`, once | 1 | 33,134 | B11 | | 45 |
| `954f103` | 180584 | All eleven | 290 | 801,424 | B1–B3, B6, B10–B12, D4, D12, D16, D17, D24, D25, D36, D90 | B4, D1, D18, D22, D35 | 43 |
| `3ebacfa` | 900396 | All eight, by the check as it was at `e6206ed` | 222 | 659,554 | B11, D24; and B4, D15, D16, D18, D19 ¹² | B12, D1, D17, D22, D35, D36 | 42 |
| `3ebacfa` | 839179 | All eleven | 275 | 953,160 | B1, B2, B11, B12, D24, D25, D36 | B4, B8, D1, D8, D16–D18, D22, D35, D90 ¹³ | 46 |
| `3ebacfa` | 811513 | All but `storage` and the two `known-` | 244 | 690,121 | B12, D17, D22, D24, D25, D36, D90 | D16 | 55 |
| `3ebacfa` | 487870 | `brokers`, `known-restarts`, `mixed`, `moves`, `storm` | 199 | 408,488 | B11, B12, D17, D24, D25, D36, D90 | D1, D16, D22, D35 | 48 |
| `f18268e` | 697492 | `mixed`, `moves`, `storm`, `tls` | 191 | 304,236 | B11, B12, D17, D22, D24, D25, D36, D90; and D15 ¹⁴ | B4, D5, D16 | 45 |
| `f18268e` | 572688 | `brokers`, `moves`, `storm` | 173 | 263,750 | D24, D25 | D16, D17 | 52 |
| `c948b67` | 252041 | `brokers`, `known-restarts`, `mixed`, `moves`, `storm` | 184 | 386,236 | B11, B12, D16, D24, D25, D36, D90 | D1, D17, D22, D35 | 47 |
| `c948b67` | 491132 | `brokers`, `etcd`, `mixed`, `moves`, `storm` | 200 | 370,066 | B12, D1, D24, D25, D36, D90; and D34 ¹⁵ | D16, D17, D22, D35 | 48 |
| `c948b67` | 996058 | `brokers`, `mixed`, `moves`, `proxy`, `storm` | 203 | 381,691 | B12, D17, D24, D25, D35, D36, D90 | D16 | 50 |
| `c948b67` | 362922 | `brokers`, `disks`, `mixed`, `moves`, `storm` | 206 | 414,576 | D24, D25 | B12, D16, D17, D22, D35, D36 | 55 |
| `ccdd703` | 677659 | `brokers`, `mixed`, `moves`, `storage`, `storm` | 196 | 367,144 | B12, D24, D25, D36, D90 | D16, D17, D22 | 52 |
| `ccdd703` | 403364 | `brokers`, `mixed`, `moves`, `storm`, `tls` | 211 | 372,432 | B12, D17, D24, D25, D36, D90 | D16 | 51 |
| `51757b8` | 533792 | All eleven | 267 | 768,546 | B1, B2, B11, B12, D17, D24, D25, D36, D90 | D1, D16, D22, D35 | 51 |
| `51757b8` | 220415 | `mixed`, `moves`, `storage`, `storm` | 176 | 272,134 | B12, D1, D24, D25, D36, D90 | D16, D17 | 51 |
| `51757b8` | 144246 | All eight, by the check as it was at `e6206ed` | 233 | 482,563 | B1, B2, B11, D24; and B4, D15, D16, D18, D19 ¹² | B12, D1, D17, D22, D35, D36 | 39 |
| `c2a6fd2` | 79258 | All eleven | 256 | 888,171 | B1, B2, B4, B11, B12, D17, D18, D24, D25, D36 | D1, D16, D22, D35 | 50 |
| `c2a6fd2` | 395724 | All eleven | 302 | 970,324 | B1, B2, B11, D17, D24, D25 | B12, D1, D16, D22, D35, D36 | 51 |
| `c2a6fd2` | 205029 | All eleven | 291 | 979,934 | B1, B2, B11, B12, D17, D24, D25, D36, D90 | D1, D16, D22, D35 | 51 |
| `c2a6fd2` | 201297 | `brokers`, `known-restarts`, `storm`, by the check as it was at `e6206ed` | 167 | 286,719 | B11, D24; and B4, D15, D16, D18, D19 ¹² | B12, D1, D22, D35, D36 | 38 |
| `ce8e3e9` | 132238 | `brokers`, `disks`, `etcd`, `mixed`, `moves`, `storm` | 197 | 453,727 | B12, D22, D24, D25, D35, D36, D90 | D16, D17 | 54 |
| `ce8e3e9` | 785980 | `known-network`, `mixed`, `proxy`, `storage`, `tls` | 79 | 404,180 | B11, D17, D24, D25 | B12, D1, D16, D22, D36 | 51 |
| `0911244` | 75008 | `disks`, `known-restarts`, `mixed`, `moves`, `storm` | 183 | 373,505 | B1, B2, B11, D17, D24, D25 | B12, D1, D16, D22, D35, D36 | 49 |
| `e23c4ba` | 413520 | All eleven | 254 | 771,013 | B1, B2, B4, B11, B12, D18, D22, D24, D25, D36 | D1, D16, D17, D35, D90 | 48 |
| `e23c4ba` | 638505 | All eleven | 246 | 718,739 | B1, B2, B4, B11, B12, D1, D16, D24, D25, D36 | D17, D22, D35 | 51 |
| `e23c4ba` | 691592 | All eleven | 239 | 765,481 | B1, B2, B11, B12, D1, D17, D22, D24, D25, D32, D35, D36, D90 | D16 | 48 |
| `e23c4ba` | 704446 | All eleven | 236 | 637,136 | B1, B2, B4, B11, B12, D5, D17, D22, D24, D25, D36, D90 | D1, D16, D35 | 49 |

¹ The check grew during these runs, so the same seeds now give other runs. ² `known-restarts` with the seed 11, and `last-copy-pauses` with 6 and 7.
³ With this seed the count of broken promises rose to 17, but the other four numbers were not kept.
⁴ The check's rule for chunks was wrong. Judged again by its replacement, these three held.
⁵ These were trials of [the wider check](promise-check.md#a-wider-check), which all later runs use. It has four clients and eleven scenarios.
⁶ The check misread these four, and its record cannot be judged again for them. This row and that of `0037e9f` were judged again after a mend of `wire-order`.
⁷ Before that mend, B4 and D18 failed too, on the wire alone, for readers of pulsar-rs that missed nothing.
⁸ A run at `657ee47` with the seed 201607 was stopped after two minutes, without a verdict, because a later fix had come.
⁹ The run was stopped before those two had a verdict. ¹⁰ Another program on the machine killed three storage nodes by mistake, in the same second. No node ended by itself.
¹¹ These four fail by the first rules for chunks and for the last sequence ID. Judged again by [their replacements](promise-check.md#the-checks-after-529bff6), they held.
¹² These five fail by the same two rules, and by the padding after Go's seek. Judged again by the present rules, they held.
¹³ One subscription lost 8,045 messages. The check puts that down to Go's client, but [the broker provoked it](promise-check.md#the-checks-at-3ebacfa).
¹⁴ The check misjudged this one. Judged again after [a mend](promise-check.md#the-check-at-f18268e), it held.
¹⁵ Java's process started so late that its topics [had yet to be created](promise-check.md#the-checks-after-f18268e) when etcd lost its quorum.
[The journal](promise-check.md) explains each finding of these runs. Those at `e6206ed` judged the list up to D63.

## Runs since release 0.1.0

[The check was mended first](promise-check-loose-spots.md). The machine had two to four times as many runnable threads as cores. "Clean" means that every finding had an excuse.
The builds after `c27398b7` were optimised a little less than a release, and those of `c3a73dd7` and `1ab91b97` had the debug build. `75643cee` had the release build. No run lost a message or stored one twice.

| Commit | Scenario and seed | Faults | Acknowledged | Outcome |
|---|---|--:|--:|---|
| `c27398b7` | `known-restarts`, 752697 | 7 | 87,619 | Clean |
| `c27398b7` | Cold starts with two nodes absent for 5 s, 752697 | 28 | 130,528 | B12 and D36 broke: [an ack of Go's hung after a growth](bugs/go-subscribe-never-returned.md). |
| `c27398b7` | `rebuild` and `bucket`, 41877 | 15 | 123,565 | Clean |
| `c27398b7` | `starved`, 41877, twice | 15 | 181,287 | The first was clean, but its fault starved nobody. In the second a seek of Java's failed at a move, in words that the excuse did not know yet. |
| `71135845` | `moves`, 53028 | 32 | 76,860 | D101 broke: [Go's subscribe to a feed hung](bugs/go-subscribe-never-returned.md) before the first fault, after its connections had closed on the starved machine. |
| `71135845` | `upgrade`, 83427 | 54 | 176,541 | That build had no `cluster finalize` yet. The check also misjudged a closed Python producer's late attach; judged again after a mend, D15 held. |
| `2cb25970` | `upgrade`, 261330 | 75 | 184,222 | Clean. Nodes went back and forth between this build and release 0.1.0. |
| `804a34b4` | `proxy`, 180884 | 9 | 91,111 | D17 broke three times for Python's made-up answers. The excuse had taken the door's attach for the client's, and has been mended. |
| `55caae4c` | `mixed`, 323651 | 35 | 80,766 | Clean |
| `46537da3` | `clocks`, 191843 | 24 | 118,756 | **D11 and D205 broke: 2 of 5,719 delayed messages came 1 ms early.** A broker whose clock was two days fast had just become the only one. It takes its time from the others' answers, which can be off by half a round trip. |
| `6dff7b0d` | `rebuild`, 114664 | 8 | 58,670 | Clean |
| `6dff7b0d` | `upgrade`, 276086 | 47 | 144,809 | Clean |
| `c3a73dd7` | `disks`, 272802 | 13 | 67,968 | Clean |
| `c3a73dd7` | `storage`, 300712 | 10 | 62,206 | Clean |
| `1ab91b97` | `mixed`, 249846 | 38 | 97,914 | Clean. One fix came after it, to the declaration of feeds. |
| `75643cee` | `clocks`, 281598 | 28 | 141,340 | Clean. None of 6,649 delayed messages came early. |
| `75643cee` | `mixed`, 281598 | 50 | 122,464 | **B12, D36 and D125 broke**, because a consumer of pulsar-rs [hung in its close](bugs/pulsar-rs-hangs-in-its-close.md). That is the client's fault, and now has a case and an excuse. The same record was judged again, and was clean. |
| `75643cee` | `mixed`, 900608, with Java 5.0.2 in place of 4.2.4 | 33 | 87,340 | Clean |
| `5ac846a3`, a debug build | `moves`, 627455 | 30 | 78,695 | **B12, D36 and D90 broke.** Both of a Shared subscription's consumers, which were Go's, never returned from a subscribe to a partitioned topic while brokers restarted. Nothing was lost. The log of one fits [that known fault](bugs/go-subscribe-never-returned.md), which has an excuse only on feeds. The wire was not read to confirm it. |
| A debug build just after `10d3967e` | `mixed`, 623344 | 30 | 84,045 | Clean, with `--answers-only` on a very busy machine |
| The same | `moves`, 623344 | 36 | 90,792 | **D101 broke.** Both of Go's consumers of a feed's subscription never returned from their first subscribe. Nothing was lost: a last consumer got all 48,900 messages, before the brokers' restart and after. The logs fit [the known fault](bugs/go-subscribe-never-returned.md), but its excuse was not granted, and we did not find out which of its conditions failed. |
| `6aa7e525`, a debug build | `storm`, 576225 | 154 | 92,458 | Clean, with `--answers-only` |
| `b8f194e0`, a debug build | `mixed`, 278822 | 36 | 84,438 | Clean |
| `1a96068d`, a debug build | `mixed`, 144845 | 29 | 73,366 | Clean. It came after the last change to the product. |

### Runs with Kafka's clients, gateways and racks

From here on every scenario but `upgrade` records librdkafka too. All of these ran `1ecf8a5c`, with two to nine times as many runnable threads as cores, so they say little about stalls. No run lost a message or stored one twice. The counts leave out Kafka's records, which were 10,000 to 25,000 in each run.

| Build | Scenario and seed | Faults | Acknowledged | Outcome |
|---|---|--:|--:|---|
| Debug | `gateway`, 40833 | 21 | 47,098 | **D101 broke.** Two consumers of Go's, which wait for each ack's receipt, were still working through their feed at the end. A last consumer got the rest. The new checks also failed, by two mistakes of their own: they took the last readers' end marks for records, and read a topic before it was created. |
| Release | `gateway`, 571007 | 29 | 80,803 | **Java's last reader missed its 40 s.** Its process needed 35 s for its first attach, while librdkafka read everything through the same gateways within 14 s. That was probably the machine, but it was not shown. All else held. A first try ended without a verdict, at a rule of the check's firewall. |
| Release | `kill-rack`, `last-copy-pauses`, `empty-disk` and `reboot-gateway`, 841558 | 6 | 43,510 | Clean, with `--answers-only`. A first try could not start, because of the plus in its folder's name. |
| Release | `rebuild`, 110506 | 4 | 25,927 | Clean, with `--answers-only` |
| Debug | `moves`, 623344 | 25 | 52,471 | **D209 and D212 broke: [a group stalled for good](#what-groups-hold-and-meet) at a broker's stop.** Another was once told that its feed is unknown, just as a paused broker woke without etcd, and then went on. That was not traced. The end marks were misjudged here too. Go's subscribes hung, with their excuse. |
| Debug | `moves`, 627455 | | | **D101 broke**, because three subscribes of Go's hung. They had failed on the client's own timeout of a second, before the first fault, and the excuse demands a fault. A last consumer got everything. The judge did not finish, so the checks from `rust-client` on have no verdict. |

In both runs of `moves`, [Go's stacks show the known deadlock](bugs/go-subscribe-never-returned.md).

In the self-test's own run, one of Java's consumers [went deaf](bugs/java-hid-its-epoch.md) for 100 s after a nack during its subscribe. The broker's remedy takes two minutes, which is longer than the check waits, and there is no excuse for it.

### The self-test on a starved record

It had passed only 230 of 235 on such a record. Two doctors planted a stall before the probe's first receipt, and now begin at that receipt. Three erased the excuses of the record's own findings. A finding that the record had before a doctor ran now counts neither for it nor against it, which also means that it can no longer pass for a planted fault.

That record was not kept, so the change was tried on a new one, which passed 250 of 258. Seven doctors had found nothing to spoil, because Go's consumer of a feed had got nothing. They now plant a consumer of their own, and those seven then passed on the same record. `start_rusts_reader_again` still fails there, since the repeat that it plants gets the excuse of a broken connection. All 23 trials of Kafka's checks passed.

### Attempts on single fixes

Each was a separate program with stock clients against three racks, written without the fix's tests. Where a build without the fix was tried too, that shows that the attempt can fail.

| Fix | Attempt | Without the fix | With it |
|---|---|---|---|
| Go's batches and acks | Go 0.21 and 0.22 mixed plain and transactional sends and acks on 673 new topics, partitioned topics and feeds, under 10 faults. | `c27398b7` lost two plain messages in 95 topics, with no fault. | `55caae4c`: nothing lost, and nothing aborted was shown. |
| Counts of drops | Sixteen subscriptions lost everything to a time to live, a limit and skips, under 6 faults and a restart. | Not tried | `e2069e8b`: every count equalled the entries that had receipts. |
| Schemas without etcd | Python brought 264 typed producers to topics that were deleted 24 times, through 45 s without etcd, a restore and a rebuild. | `e2069e8b` decoded two values wrongly. | `55caae4c`: all 2,945 values and 312 schemas were right. |
| The end of Pulsar's deduplication | It was switched 37 times while answers were dropped and 24 brokers were killed. | `46537da3` stored 19 of 34,433 messages twice. | `9ca2f13a`: all 66,050 were right. |
| A node's health | Java's billing and Paho's trucks ran while racks were cut off, emptied and restarted. | Not tried | `55caae4c`: 17,009 receipts and 7,476 commits were right. |
| The agreed time | A broker whose clock was a day fast started, and could not get the time. An operator then expired messages older than an hour through it. | Not tried | **`46537da3` dropped a message that was seconds old.** With a right clock it did not. `6e39f86a` refused the request. |

A second tester made the following attempts, mostly with scripted clients, and with no other load on the cluster.

| Fix | Attempt | Outcome |
|---|---|---|
| Packet IDs | Five trucks went on at QoS 2 in a history that was then lost. All disks were put back, once or twice, or etcd's loss was accepted. | `6dff7b0d` held in a new cluster. **In one that was upgraded and finalized, two new messages were confirmed and not stored**, under IDs that had been held since level 1. `d397db6a` stored both. One of ten runs with an accepted loss after the upgrade did not end within its minute, and was not traced. |
| The mend of that | A truck with such an ID returned, and lost its link before its resend. The cluster then started cold. | **`d397db6a` stored the resend twice**, although it had `DUP`. That is among the known issues. |
| The agreed time | One of three racks was lost, and the rest started cold. | At `6e39f86a` a broker that was a day fast did no harm. **But if the lost rack had five of the seven storage nodes, a subscription behind an expired message got nothing** in the 25 s that it was watched. `3b239131` held, also with a broker or a storage node that was a day fast. |
| Rebuilds | A cluster with nodes of both builds lost etcd, and a node or a rack. Either build's command rebuilt it. | At `c3a73dd7` and `d397db6a` every message, the policy and the level came back. With one node lost, one rack alone confirmed nothing. A rack that is named as lost is forgotten, so one of the other two can then confirm alone. |
| A week of names | 150 producers resent 1,500 messages after takeovers, a cold start and a rebuild. Only 2 s were assured, and all wall clocks had moved by six days. | `c3a73dd7` stored each once, at both levels. Memory was never short, and the steady clocks saw under a minute. |
| Views at the latest | 117 views began beside open transactions, among random writes, tombstones, compactions and four killed brokers. | At `c3a73dd7` each ended with the true values. None was refused, since no batch was encrypted or compressed. |

A third tester tried the fixes that were left, all at `75643cee`. Only the first of these attempts has been shown to fail without its fix.

| Fix | Attempt | Outcome |
|---|---|---|
| Packet IDs after `cluster skip-absent` | 24 scripted devices of MQTT 3.1.1 and 5 published and took orders at QoS 2 without a pause, reused five IDs each, answered late and hung up. 982 scans went with the lost history. | All 2,647 later scans and 1,316 orders came once. `c27398b7` lost 38 scans and 22 orders. |
| Packet IDs after a restore | The same devices, through two restores to points in the middle of their traffic. | All 1,557 later scans and 804 orders came once. |
| Wills that wait | The same devices, while brokers were paused, all disks hung, and the cluster started cold twice. | Each will that was due was stored once, before the next connection's scans in its topic. 486 were stored. So were 405 in a second run, in which the disks filled up twice and 186 connections were let in meanwhile. |
| Python's delayed twins | 24 producers with batches of up to 7 s sent equal delayed messages under Pulsar's deduplication, while eight topics grew eight times and brokers failed. | All 37,736 messages were stored once. |
| Go's paused producer | Go 0.21 and 0.22 flooded without batches, while brokers died, topics moved, and disks and the clients stalled. Even 250,000 pending sends paused nobody, so the build's bound on unread receipts was lowered to 300. | Through over 1,100 pauses every message was stored once and in order, with and without Pulsar's deduplication. In an earlier run without pauses, [Go 0.21 panicked](bugs/untraced-leads.md). |
| The cut-off door | Go 0.21 and 0.22 mixed transactions and plain sends through the doors, under 8 faults. Java applications started while a rack was cut off. | Go's answers were right. **[Java's `AUTO_CONSUME` failed to subscribe to a feed](bugs/a-cut-off-door-held-its-clients.md#what-is-left).** |
| Unanswered uploads | 31 writes to a real S3 server got no answer, and 8 of them reached it 40 s late. Brokers were killed, and the site was then restored. | All 40,319 messages were there under their IDs, before and after the restore. |
| Stale names | While the name server failed, two storage nodes swapped addresses, and then one answered at all three. | It alone confirmed nothing, and nothing was lost. |
| Records that wait for repair | Nodes with 32 MiB of memory held up to 270 generations of 3,000 topics. Each disk was emptied in turn, and during its refill etcd paused, a broker died and the node restarted. | All 548,571 messages were read back, and every entry had three copies. No metric shows that lists were given up; by their size they cannot all have fitted. |
| The file that stays open | The same run watched the nodes' open files. | At most ten were open, and no deleted one stayed so. No write was made to fail. |
| The revoked member | A member was dead or paused while its certificate was revoked and replaced. After its removal it returned, alone, with a second member, or in a cold start. | In each of four ways it got its vote back, and no tenant was lost. A paused member says that it is ready for half a second after it wakes, until it hears of its removal. The script's first run trusted that, killed another member, and was left without a quorum. |
| An absent device's gap | Twelve trucks returned to topics that had been made again and trimmed, while brokers died. | In nine runs, what came and what was counted added up. The very first run lacked one message at QoS 2. Paho holds such a message back until its release, and the script had thrown that client away, which probably explains it. The last six runs counted those too. |
| Views of 0.1.0 | 300 views went on from saved IDs, after the upgrade, after it was finalized, and after a move. There was no retention. | In 720 tries, 160 were served and were exact, and 560 were refused. |
| A feed's declaration | Storage nodes lost etcd before or during four declarations, while producers brought new schemas. etcd was then rebuilt. | All 9,932 messages named their own schemas. But they did so under `c27398b7` too, so **this attempt proves little**. |

The doubt about the schemas of an old feed's source was not tried. Two later fixes were tried at `7a5d4dbd`.

| Fix | Attempt | Outcome |
|---|---|---|
| Go's transactions beyond a deletion | An announced topic was deleted in five ways and made anew, with no fault, after a takeover and after a rebuild. | Its batch was refused all 15 times, and under `75643cee` never. **But each deleted subscription was remembered for good.** After 1,100 of them, the shard refused another tenant's announcement of an absent name. 100,000 took 228 s to come and go, against 15 s without transactions. At `02fd92e1` that is mended: the 15 refusals held, 20,000 took 7 s, and the announcement was taken. |
| A subscription that is made anew during a growth | 490 growths raced with a deletion and a new subscribe, while brokers were paused. | No message was missed. But none was under `75643cee` either, so this attempt proves little. |

At `5ac846a3` the attempt with unanswered uploads was repeated with a feed, whose packs are now laid out by time, with and without merges. All 43,158 messages were in the feed once and in order, also after the restore.
At `9083c3c9` the devices and Python's twins went through two relaying gateways, while those and the brokers were killed and paused. All 27,054 scans, 17,349 orders and 22,167 messages of Python's came once, and no will was missing or doubled. The kernel's way of forwarding was not tried.
At `02fd92e1`, where packet IDs of level 1 get their digests, the second tester's two attempts on those IDs both held.

The scripts that had shown earlier bugs ran at `75643cee` too. Of 106, two showed the clients' known faults with acks, and two met refusals that the changelog announces: a transaction's batch, and a view from inside a table that was made before the upgrade was finalized. Without batches, and in a finalized cluster, those two held, as did the other 102.
Of twelve variants, ten held. In the other two, Java's `AUTO_CONSUME` met a door that was cut off, or a broker that was dead.

### Kafka's clients, and the features beside them

A fourth tester, who wrote none of the code, took these promises from promise 12 and [its page](../docs/develop/kafka.md). All builds were debug builds, and the programs are not in the repository.

- What is acknowledged to an idempotent producer is stored once, in its order, at the offset that it was told.
- An offset never names two records. In a topic that is stamped from its creation, offsets are consecutive.
- A confirmed commit stays, a group holds what it has not committed, and its offsets go with their topic.
- Keys, values, headers and times arrive unchanged, and Pulsar's readers see the same log.
- A feed has each record once and in order, and refuses a produce.
- A fault costs only time.

In the main attempt, Java 4.4 and librdkafka wrote seven partitions beside Pulsar's Python client, Paho at QoS 2 over TCP and WebSocket, and sixteen HTTP callers, at about 5,000 messages a second. Three groups read them and their feed. Brokers were killed, paused and stopped, storage nodes were killed and paused, and so on. Every receipt, record and commit was written down, and then judged against a last reading.

| Build and seed | Faults | Acknowledged | Outcome |
|---|---|---|---|
| Just after `10d3967e`, 299530 | 15 | 402,676 | 16 doubles were counted, and those that were printed were Paho's. The trucks lacked the mend for [its known fault](bugs/paho-publishes-a-released-message.md). |
| The same, with that mend | 15 | 424,048 | Held |
| The same build, 432693: topics stamped late, Pulsar's deduplication, two rebuilds and a growth | 12 | 343,924 | librdkafka's group was never assigned the new partition, probably because it asks only every five minutes. All else held. |
| `e4931618`, 941746: no retention, so only the groups held messages | 10 | 310,769 | Held |
| `b8f194e0`, 375880 | 12 | 394,024 | Held |
| `b8f194e0`, 764662: mostly pauses | 13 | 420,757 | **[Two of Java's producers stalled](bugs/a-kafka-resend-fell-out-of-the-window.md).** Nothing acknowledged was lost. On two of their partitions Pulsar's reader did not end where Kafka's had. They had probably gone on between the two readings, but that was not confirmed. |
| The same with a log start offset of 0 in refusals, 215625 and 764662 | 24 | 857,917 | Held, but no producer was told that it was unknown, so **these prove nothing about that change**. A first try of both crashed the judge on a receipt without an offset. |
| `1a96068d`, 220574 | 15 | 441,442 | Held |

| Attempt | Outcome |
|---|---|
| A group's topic was deleted and made again, and etcd was rebuilt. | **The group was told its old offset, and skipped seven records.** `f9b6de5f` mends that. If the new topic is still empty at the rebuild, the old offset was still told, though it lay before all its records. [That has been mended since](bugs/a-later-era-revived-a-groups-offset.md). |
| The same consumer committed in the new topic, and the broker died at once. | **The confirmed commit was lost**, after each of four kinds of deletion. At `1a96068d` all four held. |
| Producers idled until they were forgotten, or ran on through a restore. | **[Java's stalled, and librdkafka's died](bugs/a-forgotten-kafka-producer-cannot-go-on.md).** franz-go went on after the restore, and lost nothing. |
| A site of 64 shards with a trickle, entries of up to 1.5 MB, a feed and Kafka's commits was destroyed in mid-traffic and restored from a directory, seven times in three runs. 18 of their 55 faults killed the keeper alone. | All that was confirmed before each point came back, and the feed equalled its sources. No ID or offset named two messages. The last run was at `b8f194e0`. |
| A namespace of 700 topics, with live producers and sometimes a feed, was deleted 33 times while brokers or etcd failed. Its names were used again each time. | The topics went all or none, nothing old returned, and nothing new was lost. The second run failed twice, since topics that were still listed proved empty. The script had not allowed for a decided deletion that ends late. With its seed, and a check that tells the old topic from a new one, it held. |

That tester did not try these with Kafka's clients: TLS, tokens, gateways, cut links, bad disks, an accepted loss, transactions, compaction, a time to live, and franz-go under faults other than the restore.

### What groups hold and meet

A fifth tester tried what that list leaves out, at `1ecf8a5c`. The first four rows are now cases of the family `kafka`, and so is the one on chunks. All four faults have been mended since.

| Attempt | Outcome |
|---|---|
| A group committed the offset 0 in a partition that no client had read or written. The namespace retained nothing. | **All 12 later records were deleted unread.** The commit made no subscription. After a fetch or a question for the partition's ends, it did. |
| A member was assigned two partitions, had a record in one, and committed. | **All 12 later records of the other were deleted unread.** Clients commit only where they have read. |
| A record passed its time to live, and was counted as expired for the group. | **The group still got it**, and a subscription of Pulsar's did not. |
| Eight groups' coordinators moved between the assignment and the question for the offsets. | **Four groups got nothing in the 70 s that they were watched.** librdkafka does not repeat that question after `NOT_COORDINATOR`, and no rebalance comes to its aid. The promise check found this first, at a broker's clean stop. |
| A group committed between two chunks of a message. A group's topic grew. A group read a feed. Nothing was retained. | Each held what it had not read. |
| Equal batches were sent twice, with and without idempotence and Pulsar's deduplication. | All were stored. |
| Records had times of yesterday, of the next hour, and out of order. | 120 questions for an offset by time were answered rightly, also after a takeover, and so was a seek of Pulsar's. |
| Batches with mixed keys and null values were compacted three times. | Each view was exact. |
| etcd was dead for 45 s under one broker, or one of three brokers was cut off from etcd or from all nodes for 55 s. | Groups on a topic, on partitions and on a feed went on without an error. |
| Records for a device had keys and headers that MQTT does not allow. | The device got each one and stayed connected. |

### Migrations, regions and six keepers

A sixth tester, who wrote none of the code, took these promises from the new pages. They are D215 to D220 in the check's list. The machine had three to seven times as many runnable threads as cores, so only long stalls mean anything. The programs are not in the repository.

**Migrations** ran debug builds from between `acba53b6` and `d5eb3004`, with Apache Pulsar 4.2.4.

| Attempt | Outcome |
|---|---|
| Applications ran during `copy --follow`, with no retention, deduplication and short ledgers. They sent batches by key and chunks, left a tenth of their messages unacked, and billed in Java's transactions. The copier was killed four times in each move, and so were Ledgerline's nodes while it was the target. The billing worker was killed before each finish. | Three moves between Pulsar and Ledgerline held, with 31,900 messages, and so did three between two of ours, with 33,546. Nothing was missed, came again after its ack, or was billed twice. |
| The same with TLS and tokens, without transactions and with one broker | Two moves held. |
| A topic was drained and deleted on the source, after a copy or between two moves. | **Its acked messages came again on the target**, and `finish` said nothing. |
| A topic's time to live was lifted on the source after a copy. | **It stayed in force on the target, and both unacked messages expired.** A lifted deduplication stayed too, and a retention that was set late was not carried. |
| A permission was revoked between two moves. | **It was back after the second.** |
| A group of Kafka's read the namespace. | **`plan` found nothing in the way, and `finish` failed**, when the applications had stopped. |
| Names with spaces, slashes, percent signs and umlauts. A named producer under a topic's deduplication, through four moves. A seek after the copy. | Held |

The four faults have been mended since, and each has a case in the family `migration`.

**Regions** ran a debug build from just before `7e4b1039`. Java's and Go's transactions, a feed, six devices, librdkafka's producer and group, and Python's producers ran together.

| Attempt | Outcome |
|---|---|
| Three regions with nine storage nodes met seven faults: home was cut off twice, killed and paused, another region was cut off, the third was killed, and a line was cut. Home was dead for the last reading. | Held, with 29,382 of Kafka's records, 55,866 messages in the feed and 56,363 invoices. |
| Two regions. Brokers and a far node were killed, the long line was cut, and a zone died. Home was then cut off, and came back after the promotion. | Held. 0.4 s were lost, where the brokers had exported 1.4 s. The old home served nobody. |
| The same with tiny generations, a namespace without retention, an emptied far disk, an outage of the bucket and a killed broker. The promotion was killed five times. | Held. But no far point was written in the last 26 s, and the brokers exported an age of 31 s. The cause was not traced. The killed tries used four of the 240 skips of IDs. |
| The page's own commands, with TLS and tokens, through a promotion and the hand-over back home | All seven messages came back. If a standby on one machine has nodes that were started by hand, the command promotes it and then fails to start them. The page now says to start none. |
| Home fell silent, and librdkafka ran in the second region. This was a release build of `87f651cd`. | **It stalled for 60 to 64 s, with or without the proxy, where the page promised 3 s.** The first takeover took 1 s. With `socket.timeout.ms=3000` it stalled for 4 to 5 s. The page now says so. |

**Rebuilds** ran that debug build, with three racks of four storage nodes. The keepers of the catalogue were killed, paused and emptied while topics, limits and schemas changed. etcd was then lost with one keeper, and later with a whole rack. All 3,316 confirmed changes and 65,519 messages came back.

| Build | Scenario and seed | Faults | Acknowledged | Outcome, with `--answers-only` |
|---|---|--:|--:|---|
| That debug build | `mixed`, 940315 | 28 | 72,795 | Nothing was lost. **D24 broke:** Java's subscribe to a partitioned topic was refused four times while its broker lacked etcd. That fits an exception in the promises, which the check does not excuse there. The last reader missed its time, because its process made its first call only after that. |
| `87f651cd` | `gateway`, 657268 | 26 | 58,767 | Nothing was lost. **D24 broke: [a consumer of Go's was refused for its own dead attach](bugs/an-unasked-rival-counted-as-alive.md).** D101 and B12 broke, since three of Go's consumers, which wait for each ack's receipt, were still working at the end. Java's last reader missed its time, while librdkafka read everything within 22 s. |

#### After the last fixes

These ran a debug build of `88444210`.

| Attempt | Outcome |
|---|---|
| 120 random queues of dead, closing and live attaches met one subscription or one producer's name. | In each, exactly one live attach won, and no live holder was replaced. At `87f651cd`, 33 of them went wrong. |
| The migration's four faults | All are mended between two of our clusters, and the first three were tried with Pulsar too. |
| 70 deletions of Kafka's records at random offsets, beside a group, a subscription and a feed, through kills and a rebuild | Nothing went that was held or lay beyond the offset, and nothing deleted came back. |
| The two rebuilds with six keepers, under another seed | All 1,411 confirmed changes and 33,046 messages came back. This seed emptied no disk. |
| `mixed`, 22000, with `--answers-only`: 25 faults and 42,124 acknowledged messages | Nothing was lost or stored twice. **B3, B7, B10, D3, D133 and D212 broke**, for the two reasons below. |

**Six sends of one Go producer were each told the ID of the send before.** That producer gives every message the sequence ID 7, which promise 6 warns against. The wire shows that two messages had right receipts on a connection that then closed, and the same receipts again for their resends. The client completed the first only after it had attached again, presumably by the old connection's receipt, and so took each later receipt for the next message. It logged two receipts that it had no send for. The server's answers were right, but the check has no excuse for this, and no case shows it yet.

**A group on librdkafka was told that two existing topics are unknown.** That came one second after a broker had woken from a pause while etcd had no quorum. The fifth tester saw the same once. The group recovered. We have since traced it to [the client, which renames a retriable error](bugs/librdkafka-took-doubt-for-an-unknown-topic.md).

#### The replaced assertions

| Test | Verdict |
|---|---|
| `an_offset_is_not_told_while_its_topics_owner_cannot_vouch_for_it` | As strict. No offset may be told, and the old answer is now its planted bug. |
| The load of the drill of shared nodes | As strict. Its assertions and seeds are the same, and so are the light load's bytes. The heavy load has three eighths fewer bytes, and must still spread. It no longer tries a load that pauses. |
| The self-test's `subject_of` | As strict for a planted fault. It overlooks only a changed excuse of a finding that the record had before. |
| The self-test's cold starts, and its planted consumer of Go's | As strict. Only their starting points have changed. |
| The short-memory seeds, Java's move, the shut door, the batches of lists and the timeline's packing | As strict or stricter, for the behaviour that each commit means to change. |
| The drills of regions, with four threads for the load and larger messages | As strict. The limits are the same, and the promotions' load is heavier. |
| The least number of promoted clusters in `a_far_point_is_whole_without_the_other_racks` | **Weaker.** It fell from 10 to 5 before the test was merged. All 40 seeds must still be free of violations, but half as many need reach a promotion. Ten in 80 seeds would be as strict. |

### Before release 0.2.0

A seventh tester, who wrote none of the product, ran debug builds with `--answers-only`. The machine had two to five times as many runnable threads as cores. No run lost a message or stored one twice.

| Build | Scenario and seed | Faults | Acknowledged | Outcome |
|---|---|--:|--:|---|
| `b6d4eb17` | `gateway`, 657268 | 26 | 79,887 | **B12, D25, D36, D101, D202 and D213 broke**, for the three reasons below. The refusal that this seed had found before did not come again. |
| `b6d4eb17` | `bucket`, 359826 | 6 | 55,043 | Clean |
| `b6d4eb17` | `upgrade` from release 0.1.0, 95141 | 61 | 164,962 | Clean. Go's subscribe to a feed hung, which is its listed fault, and a last consumer got the rest. |
| Just before `7fbe4d3f` | `mixed`, 885544 | 33 | 70,056 | Clean. Groups were told six times that a topic is unknown, and each time librdkafka had logged a retriable answer. |
| Just before `c26375c7`, with the PROXY protocol | `gateway`, 625274 | 32 | 90,739 | **D25, D101, D202 and D213 broke**, much as in the first run. One of Go's consumers of a feed was still working at the end, and last consumers got the 7,827 messages that it had left. Two streams of pulsar-rs ended while a gateway was cut off, 4 s after two brokers had returned. |

These three findings of the first `gateway` stay without an excuse, and the check was not changed for them.

- Two of Go's consumers wait for each ack's receipt, which took 7 ms at the median, and the seed puts them on a topic that is faster than that. They were still taking 130 messages a second when their 100 s ended. Last consumers got all that they had left, which was 7,762 messages for the feed.
- Six of pulsar-rs's consumers and readers ended their streams 30 s after a lookup that got no answer. They had sent it while a rack was paused, 0.4 s before a gateway was rebooted. That is the client's listed fault, but its excuse demands a fault in the last 2 s. Under TLS the record cannot show where the lookup was lost.
- A reader of pulsar-rs had read 1,844 messages in 2.4 s when a rack was paused, and then got the last 1,017 or so again. The excuse allows 1,000, which is its queue.

Two excuses are new. One is for [Go's receipt from a closed connection](bugs/go-took-a-closed-connections-receipt.md), and judged again with it, the record of `mixed` 22000 has only librdkafka's finding left. The other is for [that finding](bugs/librdkafka-took-doubt-for-an-unknown-topic.md), and needs lines of librdkafka's log that older records lack. The self-test passed 264 of 265 with the first. The one failure was an excuse whose page had been reworded. Only its own doctors and four others were run for the second.

| Attempt | Outcome |
|---|---|
| The scripts of the wrong answers that a survey of release 0.1.0 had found, at `b6d4eb17` | All 8 hold, also without their triggers, and so do three variants. |
| The 98 scripts of the bugs of `451d1bec`, at `b6d4eb17` | 90 hold, and two show clients' faults. One cannot set up since a transaction's mixed batches are refused, and holds without batching. **Five were not run**, because they need a build of `dafac1f`. |
| Three regions met seven faults under transactions, a feed, devices and Kafka's clients. | Held, with 53,558 of Kafka's records and 109,864 invoices. At the second cut of home, librdkafka stalled until the line was back. |
| Two regions met seven faults under that load, and then a promotion, twice. | Held, and 0.73 s and 0.54 s were lost. In the first run that was 0.12 s more than the exported age, but the script had read its clock only after it had asked every broker. The second read it before each question, and the age was true. Far points paused for over 26 s after a zone's death in the first run. |
| 42 typed producers on old, deleted and uploaded-to topics raced a feed's declaration, 12 times, under kills and pauses. | All 4,835 messages were read rightly. The script was not run on a build with the bug. |
| Two of three storage nodes were forgotten, and changes were made. New nodes joined, and the old disk was lost with etcd. | The changes were answered with 503 while the node was alone, and everything came back. |
| librdkafka used 300 plain topics, and names that were deleted, remade or new, while etcd was paused. | No key was split over partitions. A producer that also named topics in doubt had no receipt on 25 of its plain ones for 20 s, where `b6d4eb17` had none such. |
| An owner was cut off from all but the bucket, and a pack of its successor's was damaged. | A restore refused, before the fix too, since it reads all of so small an archive. So this shows nothing about the scrub's date. |
| A listed proxy sent 17 odd headers of the PROXY protocol, and 3,000 spoiled ones. | Each of the 17 was served or closed, and the broker went on serving. |
| A partitioned topic was truncated six times under publishes. Three times all brokers were killed straight after. | No earlier message came, and no later one was lost. |

One of these attempts could not set up, which showed a rare fault of the cases in `backup/damage.py`. They look for a message's text in a pack, and compression had taken its first letter into a match. They now look for the rest of it.

| Changed test | Verdict |
|---|---|
| The owner's `large_tails.rs` and `writing.rs`, the simulator's `budgets.rs`, and `early_sends.rs` | As strict. |
| `unprocessed.rs` | As strict. One expected failure became an exact assertion of a term that the promises state. |
| The late rack's drill ends a thin disk's writes when it declares the disk well. | As strict for what it states. |
| The simulator lets a promotion refuse after a far disk has gone bad. | Too wide at first, since any bad far disk excused any missing entry. It now excuses only an entry that this disk had synced. |
| `a_topic_is_unknown_only_if_the_catalogue_says_so` | As strict. Its old line asserted the bug. |
| A connection whose key is retired is asked for a token, and closed after 3 s. | Exact for the new term. That term is weaker by those 3 s than closing at once, on purpose. |

### Release builds of 0.2.0

An eighth tester, who wrote none of the product, added D221 to D228 to the list, and ran each scenario below once with `--answers-only`. The machine had two to thirteen times as many runnable threads as cores.
**No run lost a message or stored one twice, but most failed the check.** Two findings are the server's or probably so, and one more is not traced. No failed run was repeated, but for the seed 657268, which had failed on a debug build.

| Build | Scenario and seed | Faults | Acknowledged | Outcome |
|---|---|--:|--:|---|
| `0d50867c` | `mixed`, 235278 | 22 | 46,201 | **D101, D209 and D212 broke.** A synchronous commit of librdkafka's never returned, through later deaths of every broker. That is not traced, and is a known issue. Go's consumers of a feed with 1,024 partitions took three minutes to attach again. |
| `0d50867c` | `gateway`, 554458 | 27 | 41,482 | **D24 broke.** Go did not repeat a first lookup that was told to try again, and closed its partitions when it could not subscribe to a new one. |
| `0d50867c` | `gateway`, 657268 | 24 | 38,670 | **B12, D25, D36, D202 and D213 broke.** Three messages of a new partition reached only the last consumer. A consumer of Java's had been closed as that partition was added, which fits [its listed fault](bugs/a-closed-consumer-stayed-active.md). A stream of pulsar-rs ended just outside its excuse. |
| `0d50867c` | `storage`, 19334 | 11 | 66,737 | **D17, D101, D206 and D208 broke.** Go's `HasNext` timed out on a right answer that was sent after 4.86 s, and its excuse begins at 4.9. Its subscribes to feeds failed on some partitions before any fault, and never returned. The other two were the check's errors, as below. |
| `0d50867c` | `storm`, 234294 | 122 | 84,828 | **D101 broke.** A consumer of Go's that waits for each ack's receipt was still taking 270 messages a second at the end. |
| `0d50867c` | `etcd`, 13134 | 12 | 81,553 | **D101 broke** in the same way. |
| `0d50867c` | `disks`, 362575 | 15 | 90,923 | **B12, D17, D36 and D101 broke**, for Go's clients alone. Their process had 3,072 partitions of feeds to attach again, at a load of up to 400. |
| `0d50867c` | `brokers`, 381937 | 14 | 59,551 | Clean |
| `0d50867c` | `tls`, 825919 | 17 | 46,862 | **D101 and D212 broke.** Go's first subscribes to feeds of 1,024 partitions never returned. librdkafka called a login that timed out in its own queue a failed authentication, and went on. |
| `5ff6bd28` | `mixed`, 734075 | 28 | 65,925 | Clean |
| `5ff6bd28` | `upgrade` from release 0.1.0, 819442 | 65 | 142,930 | Clean |
| `5ff6bd28` | `gateway`, 187800 | 26 | 52,402 | **D24 broke, [probably by the server's fault](#a-reader-that-was-in-its-own-way).** |
| `5ff6bd28` | `jitter`, 818309 | 140 | 65,872 | **D101 broke.** Two of Go's subscribes to a feed never returned, and only one met its excuse. |
| `5ff6bd28` | `wide`, 12142 | 15 | 62,126 | **D39 broke, by the server's fault.** Eight storage nodes never said that they had caught up. That needs no fault: in a new idle cluster it was so for 27 of 40 nodes and for 2 of 12, and under release 0.1.0 for none of 40. With [its fix](bugs/a-new-node-never-caught-up.md), all 40 and all 12 caught up. The scenario was not run again. |
| `a981f40c`, a debug build | `mixed`, 393003 | 31 | 71,742 | Clean |
| `a981f40c`, a debug build | `bucket`, 839836 | 9 | 73,747 | Clean |
| A debug build with the fix of `c59e4172` | `mixed`, 725887, with only 30 s of faults | 6 | 39,528 | Clean |

Wherever a subscription of a feed had not caught up, last consumers got what it had left. `jitter` and `wide` are new, and aim at [a lane's patience](brief-slowness.md) and [its circle](a-lanes-circle.md). Neither found a fault in those.
`rebuild`, `moves`, `clocks`, `starved`, `proxy`, the two `known` scenarios, the whole self-test and the clients' own suites **were not run**, for want of time on the machine.

So `gateway` fails on release builds too, and for another reason each time. Under TLS the tap reads no command, so the excuses that need the wire cannot be granted. In all three runs Java's process had no receipt for its first 45 s or more, while Go's and Python's did. We take that for a starved start.

The check did not know two terms of [Kafka's page](../docs/develop/kafka.md). A resend from before five later batches is told no offset, and entries from before the first use by Kafka's clients leave a gap. It now allows each under its condition, and another developer approved that.
It is still wider than the page in two ways. It counts five later records and a fault, since the record shows no batches. It also takes Kafka's first record for the first use, although a consumer may have come earlier. The topic with the gap had been created by Kafka's admin client.

The seventh tester's two excuses, and the shorter text that `backup/damage.py` looks for, were reviewed and are as narrow as their evidence.

#### A reader that was in its own way

In `gateway` 187800, a gateway was cut off for 9 s. A reader of Go's lost its connection in the middle of a subscribe. Four seconds later it was asked to say once more where it was to go on, and a second after that it was told `ConsumerBusy`, and closed for good.
Its subscription has a random name, so the rival can only have been an attach of its own. [A bug with that symptom](bugs/an-unasked-rival-counted-as-alive.md) had been mended before this build. The run had TLS, so the order of the attaches is not known.

#### The package and the demonstration

The Debian package of `5ff6bd28` was installed with `dpkg` into a private copy of the system's folders. As the package's own user, and with no etcd on the path, it carried 30,000 messages a second through a broker's kill. All 958,060 were read back, the worst stall was 1.1 s, and `cluster verify` passed. The systemd units were not run.
`scripts/demo` passed with the same binary, with 658,219 messages and a worst stall of 0.55 s.

#### Thirty minutes with rolls, deletion and a bucket

**Storage nodes do not leak at a rate that thirty minutes can show, but the broker that writes the restore points may.** `5ff6bd28` carried 10,000 messages a second on 1,000 topics, with three subscriptions each. That is far below 70% of its highest rate.
The cluster had three nodes of each kind and 64 shards. It rolled at 2 MB, kept messages for 60 s, and had a `file://` bucket with `bucket_seconds=30` and `bucket_keep_seconds=120`. In the first 20 minutes, 3,128 typed topics were made and deleted.
All 18,047,494 messages were verified, and the bucket stayed at about 750 MB.

| Anonymous memory in MiB, at minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|--:|--:|--:|--:|--:|--:|
| A storage node with the default `memory_bytes` | 244 | 231 | 242 | 218 | 223 | 218 |
| Another | 238 | 225 | 237 | 211 | 216 | 210 |
| A storage node with `memory_bytes` of 200 MiB | 112 | 113 | 116 | 116 | 116 | 118 |
| The broker that writes the restore points | 150 | 154 | 157 | 178 | 192 | 202 |
| The second broker | 152 | 156 | 154 | 156 | 156 | 156 |
| The third | 146 | 150 | 150 | 150 | 150 | 150 |
| A member of etcd | 52 | 53 | 55 | 55 | 59 | 61 |

Resident memory is about 28 MiB more for a storage node, and 45 for a broker. A default storage node swings by 30 MiB from one minute to the next, which is more than the earlier soak's growth. The small one crept up by 6 MiB, so a slower leak is not ruled out.
The first broker's growth is not traced. Its shards and clients stayed the same, and it went on after the last topic was deleted.

The machine was too loud for the gate, which was missed. The median second's publish p99 was 3.4 s, 16 s and 0.45 s in the first three minutes, when a topic stalled for 31 s at a load of about 300. In the other minutes it was 7 to 74 ms.

An earlier soak of `0d50867c` at 30,000 a second was starved into an overload after 17 minutes, and was stopped without a verdict. Until then the default storage nodes stayed near 230 MiB, the small one rose from 115 to 131, and the first broker rose from 223 to 309.
It also showed that two brokers can write points for a moment at a cluster's start. The loser's point then stops all deletion in the bucket, for up to six hours. We removed that point by hand.

# The drills on a quiet machine

**Verdict: no drill that ran to its end lost or doubled a message, and the drills of repair, of joining and of regions' cuts hold. Inheriting 10,000 topics misses its aim by far, but has not become slower. Backlogs slow publishes more than their drills allow, and one cause of that is mended.**

## The problem

Many drills had run only on a starved machine, or never. One quiet run had taken 4.6 s to inherit 10,000 topics, where an earlier one took 1.6, and nobody knew whether that was a step back.

## The figures

These are single runs of `b6d4eb17` on an undisturbed EPYC. The build was a release without the profile or link-time optimisation, and two drills at a time had 16 cores each. The data was in memory, except for `catch-up`. Misses are bold, and limits are in brackets.

| Drill | Result |
|---|---|
| `silent-rack` | The one stall took 426 ms (500), and the longest later publish **104 ms** (100). The p99 was 6.5 ms while the rack was silent, and **13.8** after its return (8.1). All copies were back within 20 s. |
| `storage-restarts` | The longest publish took **25.9 ms** (25). The p99 was 5.3 ms for publishes (10), and 15 for deliveries (25). |
| `silent-zones` | Java, Go and Python stalled for 1.1 to 1.3 s (3), and no send failed. After the second loss one broker gained **1.38** times the mean (1.3). |
| `packet-loss` | No shard moved. There were 2,111 rolls in the minute, and a p99 of 0.58 s. |
| `storage-joins` | After a minute a new node had 3.35 times an old one's load (at least 0.9), with a p99 of 3.1 ms (4.25). |
| `repair-beside-slow-disk` | A byte took 1.02 times as long (1.3). |
| `broker-crash` | The worst stall was 0.15 s (1). The last shard served after **0.137 s** (0.12), ten topics took **1.14** transactions (1), and the others' p99 was **15.6 ms** (5.8). |
| `catch-up` | It read 376 MB/s, and the publishes' p99 was **129 ms** (10.2). |
| `short-absence` | It read 834 MB/s, and the publishes' p99 in that second was **34 ms** (3.7). |
| `drain` | It used **31%** of the spare capacity (70). |
| `long-overload` | The worst 10 s had **73%** of the best (90), which were 552,000 a second. The longest stall was 5 s. |
| `regions/drill-latency` | Publishes took 22.4 ms, and **37.6** at p99. |
| `regions/drill-loss-of-0-seen-from-1` | It held. The loss of home stalled the clients for 1.8 to 2.2 s, and its return for 0.7 to 1.5 s. |
| `regions/drill-cut-0-1-seen-from-0` | It held. The cut stalled them for 1.0 to 1.9 s, and the healing for 0.3 s. |

`upgrade` was cut off after 190 s, which is about what its steps need. Its nodes were left running, and may have disturbed every drill after it, which are all but `silent-rack`, `storage-restarts` and `broker-crash`. The drills of a far rack and its promotion did not start, because that machine lacked an S3 server. On a starved machine, `0d50867c` gave no figure for them either: two runs were cut off after 90 s, and in a third the load never flowed.

## Inheriting 10,000 topics

| Build | Worst stall at 50,000 a second | At 90,000 |
|---|---|--:|
| `1ecf8a5c` | 5.4 and 5.0 s | 16.7 s |
| `b6d4eb17` | 5.1 and 13.0 s | 16.7 s |

So the pause for snapshots, which we had suspected, is not the cause. The drill assumes a survivor that can carry 90,000 messages a second. With this build it carried 60,000 to 69,000 while it caught up, so it had a quarter to spare and not four fifths. About 50,000 messages fell behind in the first two seconds, and took another four to clear. In the run of 13 s, the survivor stayed below 50,000 a second for eight seconds, and we do not know why.

With the profile, `0d50867c` stalled for 11.0, 14.6 and 3.4 s, at a real-time priority on a machine with a load of over 100. Its last shard served after 2.0 to 2.2 s in all three. So on these machines loading alone takes twice the aim.

### Two rivals

[Sockets that are behind get equal shares of a turn](overload.md#what-is-left), whatever waits in them. Both rivals give some of them a second read of 64 KiB.

| Rival | Who gets it | The reasoning |
|---|---|---|
| `9e9e4c43` | The sockets whose messages bear the oldest publish times, up to half of a turn | A socket with twice the mean load falls further behind in each second, and so does every attach on it. The message's own time measures that, where [a count of reads](overload.md#a-larger-share-for-a-socket-that-has-been-behind-for-long-no-sure-gain) did not. |
| `69bb8aa4` | Those that have just brought a lookup or an attach | The load sends 56,000 lookups through a few sockets of their own, and each gets about 70 into a round. |

On a busy machine, with a debug build at 22,000 a second, the worst stalls were 7.5 and 13.5 s without either, 7.3 and 12.2 s with the second, and 12.4 and 8.8 s with both. That shows nothing, so `05a4170f` took both out.

## Backlogs

**`short-absence` was a step back.** It [used to keep the p99 within 1.11 times the quiet one](background-window.md), and took seconds. Here all 111 MB were delivered in under 0.2 s, because the tail cache kept entries for 15 to 30 s, so that the whole backlog was still in it. Only reads from storage pass through the window, and a turn may deliver some 70,000 entries from the cache.

Since `dfa81b72` [a stopped subscription's entries leave the cache](tail-cache.md#slow-consumers-keep-their-entries-for-longer), which took the p99 from 75 and 87 ms to 8 and 11 on a busy machine. `catch-up` has not run since. A slow consumer that suddenly becomes quick can still get 30 s of entries at once. The whole cure is to have it enter the window for each slice of cached entries too, which was not built. Two other ways were rejected by reasoning. The limit on what a turn hands over would have every waiting topic poll in every turn. And fewer steps in a turn would let [deliveries fall behind in an overload](deliveries-first.md) again.

**In `drain`** the deliveries kept up with the receipts in a repeat on a busy machine, so the backlog waits in the clients and not on the disks. Three brokers share one core there, and the live load alone nearly fills it, since short turns cost more for each message. We guess that the broker with the busiest topics gets only its third of the core.

**In `long-overload`** the best seconds were the later ones, and in those the load's busiest thread was full. So throughput does not sink with time. It dipped to about 390,000 a second between the 10th and the 25th second of the overload, while neither the brokers nor the load were quite busy. That is not traced.

## The trials that showed 0.1.0's stalls

These ran against `0d50867c`, built with the profile, on a machine whose 32 cores had a load of 100 to 400.

| Trial | Result |
|---|---|
| A cut-off broker's door | It holds. The worst of 24 producers stood still for 3.1 s. |
| A failing name server | It holds. None of 12 topics stalled. |
| A silent rack beside a pause of all disks | It holds. The longest publish took 436 ms. |
| One unanswered upload | **It fails as written**, since it waits for the same key to be sent again. The broker packs the entries anew, and a pack's name ends with its checksum. A copy of the trial that ignores that ending saw them again after 33 s, where 60 are allowed. |
| A device's window; a share's receive maximum; topics that a device has left | All three hold. |
| A feed's backlog from the bucket | Its first run gave no verdict, since it ran out of time. A second, on a calmer machine, held: 24 MB/s, fetching 1.1 times what was delivered. |
| 600,000 new topics on 24 brokers and three cores | **It fails.** None had attached after 10 s, while those cores were shared with that load. |

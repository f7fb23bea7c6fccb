# The present code at full size

**Verdict.** In two runs, the code for 0.2.0 lost, doubled and reordered nothing among 3.4 billion messages, wherever a load was left to end. In [the last run](#the-run-on-the-final-code), 987 nodes carried a light load, and the main load ran for twelve minutes. **But the main load takes 41 cores and not 28, two million topics take 156 s to come online and not 60, and the fleet carried 1.8 million messages a second and not 3, while some of its topics waited for minutes.**

## The questions

Every figure from [separate machines](scale.md) is older than the stream, the store, the flat path, feeds and racks. One machine of 32 cores carries an eighth of Harbormesh's rate,
allows a process 20,000 sockets, and has one clock, one disk and no network. So it cannot answer these:

| Question | The fewest machines that answer it | Must show |
|---|---|---|
| Does it carry Harbormesh? | 40 brokers, 80 storage nodes, and clients for 129,000 sockets | 1.5 million messages a second for 10 minutes, a publish p99 within 1.5 times the network's, and at most 28 cores |
| Through its four failures? | The same | A kill stalls for 0.3 s, and a pause for 1.5 s. A catch-up and a lost storage machine keep p99 within 1.5 times quiet. |
| Does it carry a fleet? | The same, in three zones | 2 million sockets and topics; the highest rate, and what was full; then a lost zone |
| Does it outlive a zone, with 2 ms between zones and cloud disks? | A tenth | Default clients stall for at most 3 s, nothing is lost, and each new node refills at 21 MB/s |

## The first run of the code for 0.2.0

*The main load* is [Harbormesh's](../docs/concepts/performance.md#the-workload) 1.5 million messages a second. One machine carries an eighth of it and a tenth of the fleet, and has no network, so these questions need many. The smallest cluster that answers them has 3 members of etcd, 42 brokers and 84 storage nodes in three zones, 42 machines for the clients, and 20 for a bucket.

1. Do two million topics come online in 60 s, with TLS, and do they then carry 3 million messages a second to three services on a feed, with a bucket and with 100,000 of the vehicles on MQTT? What is full first?
2. What does it cost the others, and stock clients behind a gateway, when each zone in turn is cut off and healed, and one is destroyed?
3. What does the main load cost now, and what do a killed broker, a paused one, a catch-up and a lost storage machine cost it?
4. Where does the time of a burst go now?

A second cluster of that size repeats these questions after the first one's mends, and with storage nodes that [share lanes by load](syncs-by-load.md). It also asks whether 1,000 nodes work, with eight on each machine.

### The machines

Brokers, clients and members had four cores, storage nodes one, and the bucket was SeaweedFS on machines of two. The network is a tunnel that takes up to a core of each machine. The hosts withheld 0.5 to 0.7 cores from the average broker and over two from the worst, so the echo's p99 was 70 to 150 ms, about twice that of [the earlier runs](where-the-time-goes.md). Each figure is one run. The two clusters cost 362 core-hours.
The first had `1ecf8a5c` with the build's profile. The second had `b8bbe235`, and `87f651cd` for the 1,000 nodes, both without it.

### The answers

| Question | Aim | Result |
|---|---|---|
| Two million topics come online, with TLS | 60 s | At first [690,000 and no more](two-million-topics.md#at-full-size-28-brokers-of-42-starved). After the mends **112 s**, with half of the clients done in 89. Another try had reached 1.7 million after 116 s. |
| The fleet's rate, to three services on a feed, with a bucket, 4,100 shared sockets and 40,000 MQTT devices | 3 million a second | **1.95 million.** At 1.5 million it used 66 cores, and the publish p99 was already 4.2 s. |
| Each zone is cut off and healed | Its topics in 2 s | **Not shown.** The cuts began before the backlog of the overload had drained. All 357 million messages were verified, but one topic waited 174 s, and one device 233. No zone was destroyed. |
| The main load, on 9,000 sockets | 28 cores, and a p99 within twice the echo's | **40 cores**: brokers 27.8, storage 11.0 and etcd 1.3. The p99 was 305 and 595 ms beside the echo's 80 and 107, and 176 beside 69 in the first cluster. |
| The main load, on 129,000 sockets | The same | The tunnels were full, and the p99 was 1.4 s beside the echo's 0.32. We stopped three of 42 clients before they had ended, and one report was too large to fetch, so those are unverified. |
| A broker is killed | 0.25 s | Its last shard was served after 0.49 and 0.40 s. |
| A broker is paused | 1.2 s | Its last shard was served after 1.25 and 1.04 s. In the second run the longest publish took 2.3 s with a keep-alive of 1 s, and stock clients behind the gateway waited 1.1 s at most. |
| A killed broker returns | No stall | Default Java waited 4.1 s, because the balancer had planned moves to the dead broker. After that was mended, no stock client waited for 0.5 s then. |
| A storage node is killed | 42 MB/s a survivor | 1.0 and 2.0 MB/s, before [repair scanned its sources](repair.md). |
| Every topic catches up | 5 times the live rate | Not run. |
| 1,011 nodes | Founded in 2 minutes, and carrying load | Founded in about 15 s, and quiet while idle. **They carried no load.** |

### What was full, and what to do about it

1. **Lanes flee from storage nodes that are only briefly slow.** One long wait makes a lane avoid a node and roll all its shards. That happened 11,000 times in the fleet's run, for 10 to 100 rolls a second. Each roll writes a record of 1,900 topics and starts a catch-up, so etcd sent up to 150 MB/s, and the storage nodes got slower still. We believe that it also undid [the sharing of storage nodes](syncs-by-load.md), which saved 1.3 of 12.3 cores here and over half on one quiet machine.
2. **The fleet costs storage twice as much as the main load**, at 16 µs a message. It has TLS, a second entry for the feed, uploads, and 1,900 ledgers in each shard. The machines of one core were full at 1.95 million, while the lanes were idle for a third of the time. The next run needs storage machines of two cores.
3. **Every lane dials and pings every storage node** before it chooses seats, and pings them all while any is silent. With 336 brokers and 672 storage nodes that was 3.9 million packets a second. The tunnels filled, nodes fell silent, and so it never ended. A lane should know only a few dozen nodes, and dial others when it must read from them.
4. **The slowest member of etcd sets the pace of its callers.** Applying a new topic took 35 µs on the leader, and 100 µs on a member whose host withheld its cores. That member applied for 93% of the time, and most brokers were down to 300 topics a second. Even 35 µs allows only 28,000 a second, so the minute needs fewer operations for each topic, or [the rival](two-million-topics.md#the-rival).
5. **An overload starves some topics.** A few brokers that had lost two cores to their hosts held most of the backlog, and the balancer left others with between 1 and 49 shards. The load generator shares the blame, since the slowest broker's messages fill its one limit on pending messages.

### What went wrong in the measuring

- We began the clients before their feed existed, and once gave the attaches too little time. Both runs had to be repeated.
- The first run had a keep-alive of 30 s and no gateway, so a paused broker's clients waited 26 s. That says nothing about the servers.
- Both of the fleet's runs with cuts were overloaded when the cuts came, and we stopped the first, with 170,000 topics, unverified. Ask for the highest rate last, and in a run of its own.
- We guessed that the stripes' fairness alone would bring the minute within reach. It ended the stall, and the rate stayed near 20,000 a second.

### The commands

[`tools/full-size`](../tools/full-size) has the scripts. The runs of the main load had `--topics 50000 --neighbours 2 --mix-subscriptions --producer-sockets 4800 --consumer-sockets 1600 --rate 1500000 --threads 2`.
The fleet's had `VAULT`, `THREADS=2`, `SETTLE=27`, a lead of 205 s, a bucket with `generations_on_disk=1`, and these:

```sh
PREPARE='namespaces set public/default --mqtt-levels 1; feeds create t-*; feeds create d-*'
DEVICES='--topic-prefix d --feed --topics 40000 --rate 40000 --duration 245 --mqtt-will --gather-ms 5 --keep-alive-ms 5000 --neighbours 2 --mix-subscriptions --threads 1 --warmup 0 --patience 100'
run fleet BOOT 205 --feed --topics 1960000 --producers 1960000 --rate 1460000 --step 20:2200000 --step 40:2960000 --step 75:1000000 --duration 245 \
    --producer-sockets 1 --consumer-sockets 1 --gather-ms 5 --neighbours 2 --mix-subscriptions --threads 2 --warmup 0 --patience 100
```

The 1,011 nodes had `COPIES=8` and `META_FLAGS='--set shards=2048'`.

## The run on the final code

The first run left these questions, and each needs the machines for the reason given above. The cluster has 3 members of eight cores, 42 brokers of four, 72 storage nodes of two, 42 clients of three, and a bucket on 42 machines of one core, since ten minutes of the fleet are 700 GB.

1. Do 1,000 nodes carry load now that a lane knows only some storage nodes, and at what cost beside 114 nodes? What does a killed broker cost there?
2. With two cores for each storage node, and lanes that no longer flee, does the fleet reach 3 million messages a second, and hold that for ten minutes?
3. Without an overload, what do the cut and the return of each zone cost, and the loss of one zone's disks?
4. What does the main load cost over ten minutes, and what do its four failures cost it?

### The machines

The hosts were busier than in the first run. They withheld 0.6 to 0.8 cores from the average broker, 2.2 from the worst, and 1.4 to 1.7 from each member of etcd. The echo's p99 was 100 to 150 ms under load. Each figure is one run, with the build's profile, and the cluster cost 387 core-hours.
The fleet ran `0d50867c`, which lacks [the lanes' circles](a-lanes-circle.md). The others ran `5ff6bd28`. Three mends came later, one of them [for what the fleet's run found](returning-producers-and-pages.md), so **the release itself has not run at this size**.

### The fleet

It had 1,960,000 topics on 4,000 shared sockets and 40,000 MQTT devices, with TLS, feeds and a bucket. It began at a million messages a second. Each zone was then cut off for 20 s, and all disks of one were wiped. After that it was offered 3 million a second for ten minutes, and the clients dropped what exceeded 20 million unanswered messages. **All 1.33 billion acknowledged messages reached all three services, once and in order.**

| Question | Aim | Result |
|---|---|---|
| Two million topics come online | 60 s | **156 s**, and 176 s in a first try, which we had to give up because it missed its start. |
| Without a fault, at a million a second | Within twice the echo's p99 | 50 cores. The publish p99 was 1.1 s beside the echo's 0.15, and for half of the clients it was 0.13 s or less. |
| Each zone is cut off | Its topics in 2 s | Half of its shards were served after 2.3, 5.0 and 5.4 s, and the last after 4.4, 17 and 10 s. The throughput fell to between 40 and 65% for two to five seconds. |
| The other topics meanwhile, and at the heal | Within twice quiet | Their p99 was up to 6 s. The longest publish grew from 10 s after the first cut to 43 s after the third. |
| Stock clients behind a gateway | 2 s | Go and Python waited up to 4.5, 5.9 and 10 s. Java's sampler left no record. |
| A zone's disks are wiped, and its nodes return after 12 s | 30 MB/s a node | 4 to 18 MB/s, and 10 at the median. The six nodes that we looked at had caught up within 90 s, during the overload. |
| The highest rate | 3 million for ten minutes | **2.0 million for four minutes, on 104 cores, and 1.8 million over the ten.** Half of the publishes took under 0.2 s, but the p99 was 94 s, and one topic waited for six minutes. |

What was full:

1. **Takeovers of merged shards.** After a few rolls, each returning producer had to wait for a page from the bucket, and those waits [cost the square of their number](returning-producers-and-pages.md). The lanes looked overloaded, so the balancer moved more shards, 2,700 in the ten minutes, and each move began such a wait again. The stalled topics then filled the clients' room for unanswered messages, so the rate above is not the cluster's capacity. The square is mended. The balancer still moves shards to brokers that are busy with the last ones.
2. **The storage nodes read far more than they were given.** They appended 31 MB/s each and read 176, and at most 465, although repair was idle. That cost 26 µs a message in all. The readers are the uploads and the feeds that were behind, and we did not find out which.
3. **Lanes no longer flee.** Before the first cut no lane avoided a node. In the overload about 25 a minute did, where the first run had counted 11,000 in all. [That mend](brief-slowness.md) holds.

We also profiled etcd during an attach, on one machine. Of its applying thread, half is the puts themselves and 28% the guards, of which one in two could go. `GOGC=300` made 300,000 attaches 15% quicker for 65% more memory. Neither comes near the minute, so neither was kept. Only [the rival](two-million-topics.md#the-rival) can.

### 1,000 nodes

The same machines ran 336 brokers and 648 storage nodes, and then 42 and 72 at about the same load for each node. All messages of both runs were verified.

| | 987 nodes | 117 nodes |
|---|--:|--:|
| Seconds until all shards are served | 20 | Not timed |
| Messages a second | 200,000 | 23,000 |
| CPU for each message in all servers, µs | 383 | 743 |
| Publish p99, beside the echo's, ms | 183; 98 | 47; 39 |
| A killed broker's last shard is served after, s | 0.54 | 0.13 |

So 1,000 nodes now carry load, and a message costs them less than it costs 117. But this load is light, at 600 messages a second for each broker, so most of either figure is the cost of being awake. The longest publish took 1.4 s, when the balancer moved shards. One member of etcd sent 220,000 events a second, which is [the marks that every broker still hears](joins-and-polls.md#1000-nodes).

### The main load

It ran for 715 s from 9,600 sockets, since the tunnels had been full with 129,000. The disks hold only a few minutes of it, so generations were rolled at 50 MB, which is twenty times as often as by default, and acked messages were deleted. All 1.07 billion messages were verified.

| Question | Aim | Result |
|---|---|---|
| Its cost | 28 cores | **41 cores**: brokers 25.3, storage 13.9 and etcd 2.0. Nearly all storage nodes were in use, so [sharing](syncs-by-load.md) saved nothing. |
| Its latency | A p99 within twice the echo's | 372 ms for publishes and 783 for deliveries, beside the echo's 126. In the last 100 s before the faults, publishes had 190 to 240. |
| A broker is killed | 0.25 s | Half of its shards were served after 0.17 s, and the last after 0.59. |
| A broker is paused for 20 s | 1.2 s | Half were served after 0.97 s, and the last after 1.5. |
| One subscription on every topic stops for 40 s, and catches up | 5 times the live rate, with a p99 within 1.3 times quiet | About 1.8 times, in 47 to 58 s. The publish p99 was 1.8 times quiet, and up to 1.8 s in the first seconds. |
| A storage node is killed | 42 MB/s a survivor | Publishes did not notice. **Repair was not measured**, because the node's data had expired before repair began. |

In the first two minutes, one topic's deliveries waited for 65 s and another's publishes for 14, without any fault. The balancer was then moving about one shard a second. That is the long delivery p99 which we were to trace, and **we did not trace it.** A storage node grew from 228 to 275 MB in the six minutes before the catch-up, and a broker from 191 to 205.

### What went wrong in the last run

- We gave the first attach 160 s, by the earlier run's 112, and lost 35 core-hours when it took longer.
- The fleet's cuts came after only 15 s of load, and each made the shards roll. So the second and third cuts also met merged shards, and do not show a cut by itself.
- The retention that kept the disks from filling also left nothing to repair. Keep five minutes for that question.

### Its commands

The fleet had the first run's flags, with `--rate 960000 --step 180:1960000 --step 195:2960000 --duration 795 --shed`, the default keep-alive, `generations_on_disk=0` and a lead of 240 s.
The main load had `BROKER_FLAGS='--set roll_bytes=50000000'`, `PREPARE='retention set public/default --age 1s'` and `--subscription alerting:shared:pause=420..460` beside the other two subscriptions.
The 987 nodes had `COPIES=8` on the brokers' machines and 9 on the others, 2,048 shards, and `--rate 200000 --topics 10000 --duration 40`.

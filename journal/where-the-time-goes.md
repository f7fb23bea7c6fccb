# Where the time goes at full size

**Verdict.** A minute of Harbormesh's traffic, offered at once, took 60 s at `c27398b7`, and takes 40 s at `b8bbe235`, where the network allows about 15. The second half of that is a tail behind a few slow machines. The tail comes first, and the cost of a message second. The table is to be made again after each large change.

## The question

On 40 brokers and 80 storage nodes, how far is the main job from the hardware's limit, which machines finish last and why, and what do the others do meanwhile?
One machine of 32 cores cannot answer that. It carries an eighth of the rate, and has one disk, no network and no slow neighbour. The smallest cluster that can is that of Harbormesh's whole load, with 40 machines for its clients.

## The table, at c27398b7

The cluster had 3 etcd members, 40 brokers with one lane and 4 cores, 80 storage nodes with 1 core, and 40 clients with 4 cores. All were virtual machines on shared AMD EPYC hosts, without TLS. Each figure is one run, and the whole cost 110 core-hours.
The network is a tunnel in user space that takes up to one core of each machine. The hosts withheld between 0.02 and 2.2 cores from a broker, which Linux reports as *steal*. Every run has 50,000 topics with Zipf 0.7, 129,000 producers and messages of 256 bytes.

- **The burst** is one minute of Harbormesh's peak, offered in ten seconds through 10,000 sockets: 90 million publishes and 270 million deliveries. It has an end, so it shows the tail best.
- **The main load** is 1.5 million messages a second for 65 s, with a socket for each producer. One broker is killed in second 55.
- **The catch-up** starts a subscription 30 s late on every topic, beside 1.5 million publishes a second.

| Phase | Limit | Half | 90% | Last | Up to the 90%, a broker's lane was | Why the last were last |
|---|--:|--:|--:|--:|---|---|
| 279,000 clients attach, and 50,000 topics are made, by client machine | 0.5 s | 6.1 s | 7.6 s | 8.0 s | not profiled | There is no tail. |
| The burst is acknowledged, by client machine | 13.5 s | 35 s | 52 s | 58 s | While it had work: computing 70%, sending and receiving 16%, waiting for a core 5%, waiting for input 9%. **Over all 52 s it was idle for 59%.** | Slower machines, which the balancer then gave more shards |
| The burst is delivered | 13.5 s | 36 s | 53 s | **60 s** | The same | The same. In a first run it was the busiest topic, which needed over 82 s. |
| The main load is delivered, by client machine | 65 s | 67 s | 87 s | 101 s | Computing 38%, sending and receiving 27%, waiting for a core 11%, waiting for input 24% | More work: seven brokers with over 3,400 sockets filled their tunnels |
| One publish of the main load | 9 ms; 222 ms | 18 ms is typical | | 5,100 ms is the p99 | Inside the broker it took under 7.5 ms, and under 200 ms at the p99. A sync took under 0.4 and 6.4 ms. | It waited in a full tunnel, and was sent again |
| A killed broker's 31 shards are served | 0.03 s | 0.29 s | 0.59 s | 0.77 s | For the median shard: 0.08 s until its heir began, 0.03 s to claim it, 0.08 s to fence and open it, 0.10 s to load it | Not traced; the heirs were carrying the main load |
| The catch-up of 11.5 GB, by client machine | 6 s | 27 s | 29 s | **over 52 s** | Computing 40%, sending and receiving 22%, waiting for a core 12%, waiting for input 27% | More work: one busy topic |

No broker touches a disk. In the burst, a storage node's two journal threads computed for 4% of their time, worked in the file system for 1%, waited for the disk for 20% and for a core for 8%, and were otherwise waiting for work. The node used 0.17 of its core. **Storage is never the limit here.**

### How the limits are counted

- **The burst.** A broker sent 1,985 bytes for each message: three copies and three deliveries. Just before the first run, all 40 brokers together could send 13.2 GB/s to storage machines (`node flood`). So 90 million messages need 13.5 s. The floor's 3.8 µs a message on 40 lanes would need 8.6 s.
- **The main load** cannot end before its last message is due. A publish cannot be faster than a bare echo along its two hops, which took 8.8 ms and 215 ms at the p99 during the load, and one sync.
- **Attaching** is about 60,000 packets for each broker, by calculation, at the 110,000 a second that a tunnel carries.
- **A takeover** is about eight round trips of 3.5 ms, by calculation.
- **The catch-up** is 45 million messages at 2.5 µs, which is what a drain from files costs on one machine, on the 18 cores that the lanes had to spare.

### How the shares are measured

`perf` followed every server for 4 s of each run. Time on a core is sorted by the kernel's stack, and time off it by the stack at which the thread left. "Computing" includes page faults and the profiler's own cost. The idle share over 52 s is from the lanes' own counters.

## What it shows

1. **The burst is 4.4 times its limit, and most of that is the tail.** For 16 s the cluster took 4.1 million messages a second, which would have ended the job at 22 s, or 1.6 times the limit. But three brokers lost about two cores each to their hosts, and two of them took 33,000 a second where the best took 158,000. From second 20 on most lanes had nothing to do.
2. **The balancer made the slow machines slower.** In second 16 it moved 110 shards, and those two went from 25 and 26 shards to 31 and 33. It weighs a shard by the messages that it carried, so a lane that is starved looks light. One moved topic then waited 38 s for a receipt. The balancer should go by how long a lane's work waits.
3. **One topic's backlog is read at about 100,000 messages a second, on a lane that is four fifths idle.** Every one of those messages came from storage. By reading, a subscription that has left the tail cache has one read in flight. The client's 1,000 permits for each round trip may limit it too, and these runs do not separate the two. This was the last to finish in the first burst, in the catch-up, and in a run with Zipf 1.1, where half of the clients were done at 31 s, 90% at 47 s and the last at 112 s.
4. **With a socket each, packets are the limit.** A message is 2.9 packets at a broker, and the tunnels of the seven busiest brokers were 0.91 to 0.98 busy. Those resent up to 2,100 segments a second. The lanes cannot see that queue, so the balancer does not even it out. The same rate through 11,000 sockets, with one subscription, had a p99 of 66 ms beside the echo's 36.
5. **A busy lane mostly computes**, at 8.1 µs a message in the burst. Copying memory is 11% of its samples, and no function of ours has over 5%.

So the order of work is: several reads in flight for one subscription; a balancer that moves load away from a lane whose work waits; and then less work for each message. Only the last of these shows on one machine with even load.

## The table again, at b8bbe235

This had 42 brokers and 84 storage nodes in three racks, [on noisier hosts](full-size.md#the-machines), and a build without the profile. Each figure is one run, and the catch-up was not repeated.

| Phase | Limit | Half | 90% | Last | Before | A broker's lane was | Why the last were last |
|---|--:|--:|--:|--:|--:|---|---|
| The clients attach | 0.5 s | 1.7 s | 2.5 s | 2.6 s | 8.0 s | not profiled | There is no tail. |
| The burst is acknowledged | 15 s | 26 s | 38 s | 39 s | 58 s | Computing 62%, sending and receiving 17%, waiting for a core 7%, waiting for input 10%. It was idle for 36% of the first 28 s. | Machines that had lost two cores to their hosts |
| The burst is delivered | 15 s | 26 s | 38 s | **40 s** | 60 s | The same | The same. No backlog outlasted the publishes by more than a second. |
| A killed broker's 17 shards are served | 0.03 s | 0.27 s | 0.40 s | 0.40 s | 0.77 s | For the median shard: 0.03 s to claim it, 0.05 s to decide its end, 0.04 s to open it, 0.11 s to load it | Not traced |

The brokers could send 11.6 GB/s together, which gives the limit. From second 2 to 12 the cluster took 4.8 million messages a second, for 7.3 µs each in the brokers and 3.7 in storage. At that rate the burst would end in 19 s.
The balancer no longer gives a starved broker more, but its large relief, of 96 shards, came only in second 30. Relieving them sooner is the largest gain that is left here.

## On one machine, at 1ecf8a5c

This is the yardstick's layout on an idle EPYC, whose host withheld under 2 s in each run of 70 s. The two builds ran alternately, three times, each with its own optimisation profile. The table has µs for each message at 180,000 a second from 9,675 sockets, by 3 s of `perf` on the servers' 8 cores. The floor's column is from one earlier profile at 200,000 a second on another machine.

| | `c27398b7` | `1ecf8a5c` | The floor |
|---|---|---|--:|
| The lanes' own code | 10.9, 10.0, 10.0 | **7.8, 7.5, 7.5** | 1.4 |
| Sending, by lanes and couriers | 6.9, 6.1, 5.8 | 5.5, 5.9, 5.7 | 5.8 |
| The receivers' TCP, which loopback charges to the sender | 7.1, 6.7, 6.6 | 6.7, 6.7, 6.6 | 6.5 |
| `recv` and `epoll` | 3.2, 2.9, 3.0 | 2.9, 2.8, 2.7 | 2.6 |
| The journals' threads | 5.2, 5.1, 5.1 | 5.7, 5.7, 5.6 | 3.4 |
| The second write, and etcd | 1.9, 1.8, 1.8 | 1.8, 1.8, 1.9 | |
| All, with the rest | 37.7, 35.5, 34.9 | 33.3, 33.1, 32.7 | 21.7 |

A single run on a disturbed host had suggested a regression, with a p99 of 25 ms at 100,000 a second. **There is none:** that p99 was 4.2, 4.0 and 3.9 ms, and 200,000 a second held the gate three times. The lanes' own code has become a quarter cheaper, and the journals' threads half a microsecond dearer, which we did not trace. At 100,000 a second a message costs 1.26 to 1.32 times what it costs the floor.

This table comes before [the change to the prefetches](prefetches-that-arrive.md), and before busy lanes [shared their storage nodes](syncs-by-load.md).

## What went wrong in the measuring

- **The script stopped the servers too early twice.** In the first burst and in the catch-up, one client was still being served its busiest topic in second 82, and then reported the remaining 36,240 and 90,427 deliveries as lost. Its deliveries had gone on until the second of the stop. The burst was run again to its end, and all 40 clients verified every message, as they did in the main load. That one client of the catch-up stays unverified.
- The client with the busiest topic of the run with Zipf 1.1 missed its start for the same reason, so that run lacks its hardest case.
- We guessed that the burst's tail would be the busiest topic. That held in one run of two. In the other, that topic was done before the slow machines were.

## The commands

[`tools/full-size`](../tools/full-size) has the scripts. Every run had `--topics 50000 --neighbours 2 --keep-alive-ms 30000`, and those without `--socket-each` had `--producer-sockets 4800 --consumer-sockets 1600`.

| Run | `EVENTS` | Further flags |
|---|---|---|
| The burst | `broker-*:-9:flood broker-*:7:profile storage-*:7:profile` | `--rate 9000000 --warmup 0 --duration 10 --mix-subscriptions --threads 3` |
| The main load | `broker-*:30:profile storage-*:30:profile broker-7:55:KILL` | `--rate 1500000 --duration 60 --socket-each --mix-subscriptions --threads 2` |
| The catch-up | `broker-*:35:profile storage-*:35:profile` | `--rate 1500000 --duration 65 --subscription live:failover --subscription late:shared:start=30 --threads 3` |

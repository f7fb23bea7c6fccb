# What broke on separate machines

**Verdict.** On separate machines the first version carried the peak and lost nothing, but missed the gate on a network that was itself too slow for it. **This is a record.**

The figures are in [the measurements](measurements.md#scale). The machines were virtual, and their network a tunnel with one thread on each.

## A tenth

It carried 150,000 messages a second at once, with a p99 of 25 to 40 ms. The broker's tunnel was at 75 to 90% of its core. We looked for packets to save.

| Tried, one short run each | Packets a second at a broker, in + out | Publish p50, p99 (ms) |
|---|---|---|
| As shipped, two lanes | 92,000 + 65,000 | 9.2, 38 |
| CUBIC in place of BBR, as in the next four | 92,000 + 66,000 | 8.8, 28 |
| One lane | 88,000 + 60,000 | 9.2, 44 |
| No pacing of turns or syncs | 92,000 + 94,000 | 13.6, 149 |
| 200 sockets for the publishers, not 12,900 | 50,000 + 44,000 | 7.9, 23 |
| No consumers | 77,000 + 48,000 | 7.9, 23 |
| 480 consumer sockets for each broker, not 75 | | 11, 709 |
| The same, with turns of 2 ms and deliveries gathering three times as long | | 12, 156 |

A publish on its own socket is three packets: itself, its receipt, and the client's TCP ack of that. They are three quarters of all, and no broker can
save them. Without consumers the p99 was still twice the gate, and so was the bare network's over the two hops. We changed no default.

One thing was ours: a catch-up filled the link while the disks were idle. [The backlog's pace](backlog-pace.md) has that.

## Full size

**The first run collapsed**: a million messages a second of 1.5, and topics that stalled for 49 s. No message was lost and no takeover was false.

*The tunnel costs more for each peer.* A broker that had heard from 8 client machines now heard from 80, and its tunnel was full at 120,000 packets a
second where it had carried 160,000 with room to spare. Turns of 4 ms and a keep-alive of 10 s did not help: p99 was 266 ms at 600,000 messages a second.
So the load generator learned to name each machine's topics so that two brokers serve them. At 600,000 the p99 was then 17 ms, and the peak was carried.
That is a change of the test and not of the product, and the figures say so.

*We made it worse.* A broker whose own link is full sees all its storage nodes as slow. The brokers rolled 2,286 times in 20 s, and each generation
drew substitutes of its own, so a lane had more and more frames to send through the same link. A storage node's packets rose from 1,600 a second to
10,700 while the messages fell.

| Option | Verdict |
|---|---|
| Do not blame a seat when all are slow | Not built. A rack that has lost power looks the same, and must be left. |
| **A lane prefers the substitutes that it already uses** | Chosen. However often it rolls, it writes to few nodes. A dead node's load still spreads, over one substitute for each lane. |

A test shows one substitute where there were many. We did not run the first load again, so the fix's own gain on machines is unmeasured.

**Left as it is: the balancer evens out messages, not strain.** A broker on a machine half as fast gets the same share, and at peak a few such brokers seem
to have made most of the long stalls. Weighing shards by their lane's busy time would move load off them. We did not build it: these machines' speeds change
from minute to minute, and we had no runs left to show that it would settle.

## The failures

Nothing was lost. Three results were poor, and none is fixed.

- **Repair ran at 2.5 MB/s for each survivor, not 21.** The cluster was minutes old, so the lost node had shared generations with only its few neighbours on
  the [ring](copysets.md). One of them read 56 MB/s. With the ring shuffled every 30 s, at a lower load, the rate doubled. Also, 2.4 GB is about two
  generations for each target, and one pull asks for 256 KiB a round trip. At a tenth, with more to do, a one-core node pulled about 10 MB/s. So 3 TB would have
  many sources and full queues, but nothing here shows that it would reach 21.
- **One kill of fifteen took 2.3 s.** Eight shards moved in 0.2 s, and nineteen, whose generations were newer, after 1.5 to 2.3 s. The dead broker's machine resent 105
  packets in that second. We think that the tunnel dropped some of its 4,000 closes, and that those seats went by silence. A fault in watching new seats is not ruled out.
- **One consumer socket stalled for 60 s** after its pause. Its acks and permits stopped reaching the broker's lane, while slow topics' deliveries kept the client
  from noticing. It seems to have ended with the broker's keep-alive, and 255,000 messages were delivered again. We do not know whether TCP, the load generator or the
  broker stopped; reading the socket code found nothing. It happened once in seven catch-ups.

  A second reading, of the code that ran then, points at the connection itself. None of the bugs mended since explains it.
  - The keep-alive ends a connection after 60 s without *any* frame, and pings it after 30 s. So the answer to that ping was lost too, and no rule about subscriptions or permits can be the cause.
  - The broker left a socket unread only behind a publish, or while its output was congested. This one carried no publishes, and its deliveries show that it was not congested.
  - The load generator stopped writing only after a short write, until an event said that there was room. Every event of a socket says so, and the deliveries kept bringing events.

  That leaves the bytes of one direction held up between the two kernels, on a tunnel that dropped packets in other runs too. We have not shown that, since the run kept no TCP counters.

## 1,000 nodes

Nothing more broke. What would have broken had been [found on one machine](growth.md), which also says what breaks at ten times the size.
The balancer moved 547 shards before any load had come, going by their number alone, and 255 more once it had. It then moved none until a broker was killed.

## Wrong guesses

- *Ten tenths make a whole.* Each broker had the same load, but ten times the peers.
- *Two cores are enough for a client.* Its processes used less than one, but the host's work for the tunnel counts too, and it was held back 30% of the time.
  Its own sends were then 22 ms late at p99; with four cores, 3 ms.
- *Pacing costs latency.* Here it saved it: without it p99 was five times as long.

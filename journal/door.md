# The door: one address for a cluster

**Verdict.** A broker may have one more port that leads to every lane. It hands a socket to a lane of its own, and relays the bytes to any other. Each
end closes a relay when the other has lost its shards. Clients with default settings then leave a silent broker 0.2 to 0.5 s after the takeover, and not after a minute. **This stands.**
It was first built at `a9eb831`, withdrawn with much else in `169a14e`, and then ported. `make cases CASES=proxy` repeats the stalls.

**The problems.** [Each lane has a port](lane-ports.md), and a lookup names it. So behind one forwarded port no client could connect, even to `standalone`.
And when a broker's machine went silent, Java, Go and Python with default settings stalled for 63, 84 and 65 s. No command frees them, because they look a `CloseProducer` up
in the table of the connection that carried it. Only a closed connection does, so something that is still alive must sit between client and broker.

Pulsar's protocol has the means. A lookup's answer can say `proxy_through_service_url`. The client then calls the same address again, and names the lane in its `Connect`.

## What the port had to add

- **A workaround that rested on a redirect.** After a crash, only a shard's new owner knows whether Java's lookup [must wait](bugs/java-skipped-messages-at-a-move.md), so other lanes redirect it there.
  Java follows a redirect without the door. Answering at once would bring the loss back, and holding every lookup for 4 s would stall its producers too.
  So the lane asks the owner on the client's behalf, and the door's mark carries the client's address, by which the owner knows it. Go follows redirects through the door, and keeps its own.
- **A door's crash is a crash too.** We first asked only within 4 s of a change of owner. A tester killed a door whose clients' topics kept their owner, and 12 consumers of 24 skipped a message.
  An owner now holds the lookups of whoever was at risk when a connection through a door ended, and is asked about every lookup of Java's through a door, at the price of one call between brokers.
  If the door only falls silent, the balancer may reset its clients before the owner has noticed. They have then had about a second to sort, and not four.
- **A thread for each lane**, on one listener. The single thread was the bottleneck below.
- **A broker that is leaving keeps its relays** until it has gone. It tells its clients itself, and a reset could overtake that.
- **A bad token goes to a lane**, which counts, logs and refuses it like any other.
- **`standalone` has a door only without `--advertise`.** At first it always had one. A case that puts a recorder at the advertised address then recorded nothing, and so would a user's proxy there.
- **The proxy's configuration.** `hard-stop-after` ends the old process of a reload, which checks nothing. `init-addr libc,none` lets it start while a name does not resolve.
  Our first version had `option httpchk` in `defaults` and `http-check expect` in the second backend, which then never came up. `proxy/without-etcd` found that.

Three brokers of two lanes behind `deploy/haproxy.cfg`, with TLS, tokens and a `failover_millis` of 2,000. The stock clients could reach nothing else. One run each of a debug build on a crowded machine; the worst stall of a publish or a delivery, in seconds:

| Fault | Java | Go | Python |
|---|---|---|---|
| A broker loses power | 2.3 | 2.5 | 2.3 |
| It freezes | 2.3 | 3.2 | 2.2 |
| It freezes after a reload of the proxy | 2.3 | 2.3 | 2.2 |
| It is stopped | 1.8 | 0.5 | 0.2 |
| etcd freezes, so that the proxy resets every connection | 0.5 | 0.6 | 0.5 |

A door that stops, and a proxy that resets, break connections without the quiet that precedes a planned move. Java's consumers that are at risk are then held as after a crash.

On the same cluster without TLS or the proxy, `ledgerline bench` at 20,000 messages a second went through one door and directly, three times in turn. The door's threads took 8, 13 and 11 µs a message
beside the lanes' 29, 39 and 29. Directly they took none, and the lanes 29, 37 and 26. The machine had four times more work than cores, which makes batches large, so the first version's figures are the better guide.

## With a silence of 0.7 s

That is now [the default](gauge.md#silence). One run each, on a machine with two to five times more work than cores. The clients send every 0.2 s, which a stall includes.

| Case or drill | Java | Go | Python |
|---|---|---|---|
| `proxy/frozen-broker` | 1.1 | 1.2 | 1.1 |
| `proxy/silent-broker` | 1.5 | 1.5 | **1.6** |
| `silent-door`: six brokers, 28,800 messages a second | 1.23 | 1.22 | 1.09 |
| `silent-zones` at 3,000: the first zone, with etcd's leader | 1.74 | 1.88 | 1.40 |
| The second zone | **19.8** | **20.3** | **19.7** |
| Another run, at 10,000: the first zone | **3.3** | **3.6** | **3.1** |
| The second zone | **5.7** | **5.8** | **5.9** |

Before the stall of 20 s, the cluster was so starved that its p99 was 7 s. In the last run its quiet p99 was 322 ms. A sample of a third run found all its nodes getting one core, while 12 to 49 of their threads waited for one.
So the zones' limit of 3 s has not been shown to hold, and wants an idle machine.

There `one-address` sent 28,800 messages a second directly, and then through HAProxy and six doors. The proxy took 12 µs a message, and the brokers 26 and then 24. Starved processes work in large batches, so the figures below remain the better guide.

The rest is the record of the first version.

## What a relay costs

The rival needs no door: HAProxy with a port for each lane, which `advertise = "HOST:PORT"` now allows. Both work today.

Three brokers of two lanes, 1,200 topics, 2,400 producers' sockets and three deliveries of each message, without TLS, on a quiet machine with the data in memory.
Each cell has two runs of 4 s, at `a9eb831`. A door relays two thirds of what it gets here, and in a large cluster nearly all. Times in µs are for each published message.

| Messages a second | Route | Doors, µs | HAProxy, µs | Lanes, µs | Publish p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| 30,000 | Directly | 0 | 0 | 61, 53 | 3.3, 3.0 | 6.6, 6.5 |
| | One door | 29, 28 | 0 | 60, 53 | 4.8, 3.5 | 62, 45 |
| | HAProxy, a port for each lane | 0 | 76, 48 | 64, 61 | 4.3, 3.5 | 114, 7.5 |
| | HAProxy in front of three doors | 42, 33 | 67, 68 | 66, 53 | 3.9, 3.7 | 11, 62 |
| 10,000 | Directly | 0 | 0 | 204, 196 | 1.4, 1.4 | 3.6, 3.9 |
| | One door | 80, 75 | 0 | 178, 190 | 1.8, 1.8 | 116, 42 |
| | HAProxy, a port for each lane | 0 | 163, 177 | 226, 280 | 1.8, 2.2 | 163, 32 |
| | HAProxy in front of three doors | 98, 123 | 135, 188 | 188, 277 | 1.6, 2.1 | 6.2, 9.2 |

For each message that it relays, a door uses about 43 µs at the higher rate and 116 at the lower, which is 0.6 to 0.75 of what the lanes use, and a little less than
HAProxy. Either hop adds about half a millisecond to the median. The p99 of runs this short is noisy, and we did not find out why. It was bad in every run with a
single door, whose one thread was 75 to 88% busy. **So a door is for remote and small clients, and a fleet should call the lanes.** The recommended set-up pays for two hops.

HAProxy alone costs one hop, and is the better choice where every lane can have a public port and the list of lanes seldom changes. We built the door as well because
Docker, `kubectl port-forward` and most cloud balancers give one port, and because a door lets near clients bypass the proxy: `advertise` sends everybody through it.

## When a relay is closed

| Option | Why not |
|---|---|
| The door pings each lane, and closes after 0.7 s | A prototype gave stalls of 0.9 s. But it is a second judge of failure, beside the witnesses, with a connection from every door to every lane. An overloaded lane would have all its clients reset. |
| The door's broker has accused the lane's | Only a shard's first three successors hear the witnesses. Of 40 brokers, about five would never hear of a given death. |
| **The lane has lost its last shard** | Every broker sees that in etcd. A mistake costs next to nothing, since such a lane serves nobody. It also says that there is somewhere else to go. |

The price is that one shard which nobody takes holds all of that lane's relayed clients until its broker's lease ends.

Six brokers, 3,600 topics at 28,800 messages a second beside the three clients, HAProxy much as in `deploy/haproxy.cfg`, and `failover_millis` of 700. One broker is frozen with SIGSTOP, so its kernel still answers.
The worst stall of any publish or delivery, in ms:

| The frozen broker was | Java | Go | Python |
|---|---|---|---|
| One of six doors | 1,071, 978, 923 | 957, 912, 931 | 999, 1,020, 951 |
| Everybody's door | 984, 1,037, 1,048 | 882, 895, 901 | **3,399**, 1,271, 1,181 |

These are from a quiet machine, at `098edb0` or just before. Python had a slow logger in all of them, and in the last two of each row a fifth of the load; see below. The drill as it now stands has run only once,
at `ffb0aa1` on a machine with four times more work than cores: 1,311, 1,248 and 1,470 in the first case, and 1,442, 1,437 and **1,555** in the second.

The stall when HAProxy's own machine dies was not measured; it is the clients' keep-alive.

## What went wrong

- **We forgot the far end.** When the frozen broker was a client's door, healthy lanes kept the dead relays for a minute. Go's new Failover consumer stood by behind its own ghost.
  A test that waits on conditions passed, in 98 s, and only its length gave that away. A lane now closes what a broker has relayed when that broker has lost its last shard.
- **Checks that give up after 100 ms**, seven in a row, made HAProxy drop every broker at once on a starved machine. Each check now has 250 ms, and a second backend with patient checks
  takes over when no broker is ready. Without that, an outage of etcd would also close every connection for good, although the brokers go on serving.
- **The drill's Python client missed the limit in five runs of six, with 2.8 to 5 s.** It noticed a closed socket half a second late, and took 2.6 s to read an answer. We blamed its callbacks, and had it send a fifth
  as often. A control without any fault did not bear that out: a send took 2 to 4 ms under the full load, but 10 to 41 ms once the client was given a logger of Python's own, as all our tests' are. With the
  client's built-in logger and the full load, Python stalls about as long as the others. So an application that passes `logger=` can stall for longer than this page says.

## Smaller choices

- **The lanes' own ports never send a client through a proxy.** Clients pool connections by both addresses, so a service URL with many hosts would multiply their sockets.
- **A door never redirects**, since a client would follow a redirect without the door. With a stale view it gives its best guess, and its `/ready` has the balancer move the client.
- **A lane believes a door about a client's address only if it names the cluster's ID.** Without credentials that address decides whose share a connection uses.
- **No budget for the relays' buffers.** A socket is not read until its partner has taken the last read, and reads shrink as the sockets grow in number.
- **A door that merges many clients' streams** would need its own permits, order and failure handling, to save at most 12 µs a message by our arithmetic. It was not built.

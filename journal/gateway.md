# The gateway: an address that outlives a broker

**Verdict.** Clients call a gateway, which has a port for each lane and lets its kernel forward the packets. When a broker has lost its shards and fails the gateway's checks, the gateway resets its clients. Default Java, Go and Python clients, idle consumers included, then leave a silently dead broker in 1.0 to 1.3 s, though Go sometimes needs up to 2.4. Moving the dead broker's address is as fast and costs no CPU, but cannot be a default. **This stands.**

## The problem

When a broker's machine dies silently, its shards move in 0.8 s, but default clients stay at it for a minute, and Go for over four. No command frees them, as [the door's entry](door.md) explains. Only a packet from the address that they have called does. So either that address never belonged to the broker, or another machine takes it over.

HAProxy before the doors did the first, with two more hops in user space. The aim was 2 s, for at most a fifth more CPU than a direct connection.

**The limit.** When each producer has a socket, a message is three packets or more at a broker. A kernel forwards a packet in a few microseconds, and a relay pays two system calls, two passes through TCP and a wake-up for it. No client can be freed before the takeover, which is 0.7 s of silence and a few round trips.

## The options

All were built. Three brokers of two lanes, the gateway or proxy, and the clients each had a network namespace on one bridge. A broker was unplugged and killed. The publishers had been paused for 2 s before that, so the consumers, in processes of their own, had nothing under way. A stall is the worst of the three languages, and includes up to 0.2 s between messages.

The CPU is for one message, with three deliveries, through 2,400 producers' sockets. A packet's way through another namespace's kernel counts for the process that sent it, so the figure sums brokers, storage nodes, what stands between, and the clients.

| Route | Publishers, s | Idle consumers, s | CPU in three runs, µs | More than direct, µs |
|---|--:|--:|--:|--:|
| Direct | over 64 | over 84 | 120, 104, 119 | |
| HAProxy before the doors | 1.2 | 1.3 | 286, 251, 304 | 147 to 185 |
| HAProxy with `splice`, and a port for each lane | 1.4 | 1.4 | 252, 213, 244 | 109 to 132 |
| The gateway, relaying by itself | 1.2 | 1.1 | 206, 187, 204 | 83 to 86 |
| **The gateway, with the kernel forwarding** | 1.3 | 1.3 | 144, 126, 143 | **22 to 24** |
| One checked name for lookups, and a neighbour that takes the address over | 1.3 | 1.3 | | none |

The CPU is that of a release build at 30,000 messages a second, on a quiet EPYC. Of the direct 120 µs, the brokers took 54, storage 26 and the clients 40. The stalls are single runs of a debug build on a machine with three times more work than cores, and so is the last row's CPU, which could not be told from the direct one's. The scripts are `tests/cases/gateway/rivals.py` at `cd3c3997`.

**The aim of a fifth is only just met, and only by some counts.** The kernel's 23 µs are a fifth of all the direct CPU, 29% of the servers', and 43% of the brokers'. A profile puts 7 of them in the bridge that stands for a switch, which each packet now crosses twice. The gateway's own 16 are a fifth of the servers': 6 for finding the route, 6 for tracking and translating, and 4 for passing the packet on. A real machine adds its network card's driver. A flowtable of nftables would skip the first two parts, but our kernel has none to try it with.

**Splicing gains nothing.** It spares the copy, which is nothing for 256 bytes, and still passes through TCP twice and wakes a thread. It was dearer than our plain relay.

**Moving the address wins on the figures**, and has no machine in the middle. We did not choose it, because it works only where an operator has made it work:

- Each broker needs a second address that may move, since taking a machine's own would also take it from whatever else runs there, and from a broker that was only paused.
- The heir must share a link with the dead machine, or have the right to call a cloud's API. Neither holds across zones, nor in Kubernetes. So no package could turn it on.
- An idle client is freed only if the heir knows its address and port. Each broker must keep telling a neighbour of all its connections, and the newest are missed. The gateway's kernel has that list anyway.

**What the gateway costs in exchange.** Its own machine can die silently too, and then holds more clients than a broker would. It helps because it can run where it shares its clients' fate, in their zone, and because it has no work that could pause or overload it. Three gateways in one service URL before forty brokers trade forty small stalls for three large ones.

## How it works

- **A port for each lane**, because TLS hides the lane that a client names to a door. The gateway chooses the ports, and tells each broker at each check, four times a second. A broker knows the gateway's clients by its source address, and names those ports in lookups and evictions. So brokers need no setting, and nothing is stored.
- **Two signs end a connection:** the lane has no shard, by etcd, and its broker is unwell or silent, by the checks. The first alone would cost a healthy broker's devices their wills. The second alone would be another judge of failure, which [the door's first proxy](door.md#what-went-wrong) showed to be wrong on a starved machine.
- **An idle client is called back.** The kernel's list of connections has no sequence numbers, so the gateway cannot forge a reset. It opens a connection from the port that the client has called to the client's own. The client's kernel answers with an acknowledgement, and ours answers that with a reset that fits. That needs no raw socket.
- **The relay is always there.** The gateway listens on every port, and the kernel's rules only take callers away before they arrive. So a gateway without rights, as in a pod, is as fast, and only dearer.
- **Java's workaround for crashes** holds a lookup by its client's host. A client may come back through another gateway, so all gateways count as one host, and the end of a connection through one counts as a door's crash.

## Wrong guesses

- The rival's idle consumers first stalled for 13 to 16 s. That was our script: the heir's own broker listened on every address, so the calls back could not bind their ports.
- We meant to forward to every broker. But the kernel does not rewrite the source of a connection to its own machine, so such a broker would not have known the gateway's clients. Those are relayed.
- A firewall that drops forwarded packets, as Docker's does, would lose every client while the gateway's checks pass. So the gateway uses the kernel unasked only where no other chain sees forwarded packets. It cannot see rules of the legacy `iptables`.

## What is left

**Go's publishers took 1.8, 2.0 and 2.4 s in three of five later runs** on a busy machine, where Java and Python took 0.9 to 1.6. Living brokers closed Go's connections during its return. We suspected the owners' invitations, which were new then, and that was wrong.
The client's log shows [the hang-up when a topic moves back to an earlier owner](bugs/attach-overtook-its-own-sends.md#why-the-hang-up-stays). Eight seconds before the fault, the balancer had moved those topics to the broker that then died, and the takeover brought them back. The closed connection also fails the lookups and attaches that are under way on it, and the client waits 0.1 s after its first failure and twice as long after each further one.
In four more runs of the family's cases Go was at most 0.1 s slower than Java.

The kernel's way is IPv4 only. The call back is likely to be dropped by a router that translates addresses, which was not tried. When a standby gateway took the address over, active clients stalled for 3.4 s, until the brokers had given the dead gateway up and let go of its Exclusive consumers. The standby does not know the idle ones, which wait for their ping. In one run of three, Go took 16 s, which was not traced. The console does not show gateways.

In the case `idle-crowd`, a lost broker's 3,334 silent connections were reset after 1.3 s, and none of the other 6,666.

**Tests.** `control/src/gateway/tests.rs`, and the cases of the family `gateway`.

# A device moves to the lane that would own its topic

**Verdict: a connection moves once, within its broker, to the lane that the broker would give its first topic's shard. It stands. A relayed publish still costs 1.6 to 1.8 times what Pulsar's protocol does, and the aim was 1.2.**

## The problem

A device landed on any lane of any broker, so with N lanes all but one message in N were relayed. A lane wrote one mail to each other lane in each turn. Ten brokers of eight lanes at 3 million messages a second would put 0.7 messages into a mail, so nearly every message paid for packets of its own.

## The options

| Option | Outcome |
|---|---|
| **Move the socket to the lane with the shard's index** | Chosen. Every broker gives a shard to the same one of its lanes. So a lane writes to one lane of each other broker, which in that cluster is 5.6 messages a mail. That stays so when shards move, and needs no new note. |
| Let the greeter choose the lane, from the will or the token | Not built. A `CONNECT` need name no topic, and default clients name none. |
| One mail for each broker, which the receiving lane sorts | Not built. Lanes pause between beats, so the further hop costs up to a beat each way. |
| Move at any time, when the connection is at rest | Not built. Its runs would have to begin again, which may drop a message at QoS 0. |
| Send the device to the owner, by MQTT 5's Server Reference | Not built. MQTT 3.1.1 has none, and stock clients leave it to the application. |
| Keep the session in the topic's shard | Not built. A takeover must find the session from the client ID alone. A home is asked only at a connection's start and end, and once a minute. |

The home keeps knowing a connection by its first lane, which passes its answers on. Telling the home of the move would have cost a sync, and a second name for each connection in every rule about takeovers.

## Figures

Six brokers, a feed that nobody reads, 256 bytes at QoS 1, and a socket and a topic for each device. Each figure is the brokers' µs and the packets for each message, from one run on a machine with three times as much work as cores. That inflates all of them.

| | 12 lanes, 40,000 a second | 6 lanes, 120,000 a second |
|---|--:|--:|
| Before | 91; 6.2 | 48.5; 3.5 |
| With the move | 90; 5.2 | It changes nothing with one lane. |
| Also with hash tables for inlets and outlets, and lighter sweeps | | 43.7; 3.5 |
| Pulsar's protocol | 49; 4.0 | 25.9; 3.2 |

All rows but the first are from builds without optimisation across crates, which is against them. The move's row also understates it: a connection did not yet move while its broker was in doubt, which that is for its first ten seconds, so only some had. The simulator showed that, by moving a device in only 2 of 60 seeds. With that mended, 24 lanes at 60,000 a second took 69 µs and 4.9 packets, against 63 and 5.6 before, and 42 and 3.9 for Pulsar's protocol. **So the move has been shown to save packets, and not yet to save time.** Its gain at ten brokers of eight lanes is calculated.

We then asked for the memory of sixteen notes together, and of the next connection, as [the flat path](flat-path.md) does. At 80,000 a second, two runs without that took 51.3 and 45.6 µs and two with it 49.5 and 49.1, beside 29.9 for Pulsar's protocol. It was removed.

## What goes into one frame

A lane writes one mail to each other lane at the end of each turn, with a system call of its own. Thanks to the move, its publishes go to one lane of each other broker. So two brokers of two lanes exchange two frames each way in a beat, and not one. Notes for homes, and those of devices that have not moved, add the other pairs. Two of 42 brokers had 26 links each to the others' second lanes, where 41 would carry only publishes and 82 everything.

One frame for each broker would at best halve that. With 41 neighbours and a beat of 1.5 ms, a lane has 27,000 chances a second to send a mail, and at 1.5 million messages a second it has 18,000 publishes and as many receipts. So by calculation a frame holds fewer than two. Only holding mail for several beats would fill the frames. Each link also carries mail one way, so TCP's acknowledgements never share a packet with an answer. One link for both ways would save those, and has not been built.

## The planted bug

With `move-settles-queue`, a connection that moves takes the messages that wait in it for stored. Only one seed with devices in eleven moves any, and seed 81 was the first to show the loss. We first had a moved connection give its home the name that it has at its new lane. Seed 58 caught that too, but only as a will that never came, and a planted bug must show as a wrong answer.

## Beside other servers

One server and 10,000 devices of MQTT 3.1.1 with kept sessions, at 20,000 publishes a second and QoS 1, with nobody subscribed. Each is one run on the same overloaded machine, with data in memory. Nothing is relayed here. The three do not do the same work.

| Server | Its µs for a publish | Resident KB for a device | What a `PUBACK` means |
|---|--:|--:|---|
| Mosquitto 2.0.11 | 22.5 | 0.7 | Nothing is stored. |
| NATS 2.9.10, with JetStream | 69.5 | 24.3 | Its defaults on one node, with no copy elsewhere. |
| Ledgerline's broker, with one lane | 35.9 | 11.7 | It is synced on two storage nodes, whose time is not counted. |

## Why the aim is out of reach

We expected the move to gain more. But at 3,300 messages a second a lane has five in a beat, for five other brokers, so a mail still holds one. In the dense run the kernel's part alone was larger than under Pulsar's protocol by 30% of that one's whole cost. The rest is spread over sixty functions, none above 2%, which wait for memory: a relayed message touches a connection twice, and a guest and an inlet besides its topic. Only a device that calls its topic's owner avoids the relay.

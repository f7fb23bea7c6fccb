# MQTT: an edge that stores nothing, a home for each session, and a client inside the owner

**Verdict: any lane takes a device, and asks the session's home and each topic's owner by notes that may be lost or late. It stands.** [A connection now moves to a better lane](a-devices-lane.md), and [a crowd waits its turn](a-fleet-comes-online.md).

## The problem

Devices needed a bridge. One built on Mosquitto doubled messages at each kill, and Mosquitto itself kept 0 of 200 acknowledged messages through one.
One MQTT connection uses many topics, so a socket cannot be handed to "its" owner as a Pulsar client's is.

## What was chosen, and against what

| Question | Chosen | Rejected, and why |
|---|---|---|
| How entries are appended | Through one ordinary producer for each topic, of a client inside the owner's lane. Quotas, rates, termination, feeds and the catalogue then hold for devices, with no code. | A direct append would repeat all those rules. A producer for each session would cost 120,000 attaches at a takeover. |
| How an edge's resend is known | A count for each connection and topic, stamped into the entry. A takeover replays it, and nobody attaches again. | Fingerprints need an attach for each session, and cannot hold a packet ID. |
| A late copy of `CONNECT` | The home gives a ticket that is good once. It costs a hop without a sync. | Without it, a repeated note brings back a session that has ended, and later its will. |
| An edge that wakes after its session has ended | It joins the topic first, and *then* has its home list that topic. Whoever replaces it finds both. | The other order needs tombstones that never expire. The price is a guest that no home lists, which goes after two idle minutes. |
| Packet IDs for deliveries at QoS 2 | Saved before the message is sent: one more sync. | IDs derived from offsets. If a filter is removed or a message expires in flight, the device holds that ID for ever, and drops the next message under it. QoS 1 does derive them. |
| Retained messages for a new filter | Their offsets are saved with the filter, as owed. | Kept in memory, they are lost with an owner while the device stays connected. |
| A refusal by the topic | The connection ends, with the code. | A `PUBREC` with an error frees the ID at the device, while an earlier attempt may be stored and held. |
| A will | The session's only message under an epoch of its own. No connection is taken until it is stored. | Publishing it at a takeover, as the standard asks. A truck that returns from a dead edge would be reported lost. |
| The codec | `mqtt-proto`: plain types, both versions, five small dependencies. | `rmqtt-codec` brings tokio into the core. `mqtt-protocol-core` has 40,000 lines and was not tried. |

The gateway process that the design named as a rival was not built: it cannot give QoS 2 without a transaction for each message.

## What failed

- The codec writes a refused subscription of 3.1.1 as 3 and not 0x80, takes `+a` for a filter, and carries one subscription identifier. `packets.rs` and `names.rs` mend the first two.
- The simulator found a will that was dropped because its namespace had no room for a guest. A will's guest is now owed.
- Two of Eclipse's tests subscribe on one connection and at once publish on another. Joining the topic took the subscriber two syncs, so it lost. Where all names share a topic, it is now joined before `CONNACK`.
- A close with unread bytes reset the connection, and the device never read why. The socket now stays for half a second.

# A topic that a session has left gives up its place

**Verdict: when a session needs a 65th topic, the link that has been unused for longest is replaced, within the connection. It stands, from level 2 on.**

## The problem

A session lists its topics at its home, and a topic's place in that list is six bits of its packet IDs. No place was ever freed. A screen that watched one truck at a time was refused at its 65th truck, and a service could send orders to only 64 trucks. With a kept session, reconnecting did not help.

## The options

| Option | Outcome |
|---|---|
| More places | The packet ID has no more bits, and every connection asks each listed topic before its `CONNACK`. |
| Free places when a connection begins | Not built. The screen would be disconnected at every 64th truck. |
| Free a place at each `UNSUBSCRIBE` | Not built. It does nothing for a publisher, and makes every session pay for what few need. |
| **Replace the oldest idle link when none is free** | Chosen. A session with fewer than 65 topics sends and saves exactly what it did before. |

## What a late note could do, and why it cannot

| Late note | Harm | What prevents it |
|---|---|---|
| A receipt from the old topic | It acknowledges the new topic's messages. | A link that takes another's place has a new number, which its answers bear. |
| The old guest, if a lost history brings it back | Its count of stored messages swallows the new link's first ones. | A new link counts on from the highest count of the connection. The owner already takes an edge's count for a floor. |
| "B in place of A", after the session has returned to A | A is unlisted, so the next connection does not find its filters. | The home's copy for A is dated by the link's number, and an older replacement leaves it alone. |
| A change of the old topic's filters | The home's copy gets a filter back. | A copy is made only for a listed topic, and changes count on too. |

We first meant the guest's durable departure to protect the count. It could not, after an accepted loss under a connection that lives on. The departure now only tidies up, and is refused while the guest has a delivery or a packet ID that the edge does not know of.

## The price

A replacement takes four syncs in a row: the departure, the join, the home's list and the producer's attach. Up to 64 are under way at once. A subscriber at QoS 2 gets 512 `PUBREL`s for each, since nothing records whether the place has had deliveries at that level. While all 64 links are busy, the next packet waits for one, even if its own topic has a place.

At first the edge judged by itself whether a topic had anything under way, which [lost a message](bugs/a-late-ack-took-another-topics-message.md) and [sent devices away](bugs/a-place-was-given-up-by-guesswork.md). Now the topic says so, and its run ends.

In the simulator a session has three places, and a screen that acks late watches five topics in turn. The tests in `mqtt/tests/devices/places.rs` and the case `devices/screen-watches-truck-after-truck` also reach this.

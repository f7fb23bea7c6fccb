# Deliveries come before new publishes

**Verdict: a lane writes a consumer's queue as soon as that is full, reads a consumer's acks in full, and takes at most about 4,096 publishes of busy sockets in a turn. Consumers then get what is acknowledged, also in an overload. It stands.** At the release, though, [one overloaded topic's consumer fell behind](figures-of-0.2.0.md#streams-and-backlogs) in two runs of two.

## The problem

When one topic filled its lane, its consumer got between an eighth and four fifths of what came in. In an overload from many sockets, deliveries sank from second to second, until the subscriptions got under half of what was acknowledged. Both left backlogs, which cost more to deliver than fresh messages do.

## The limit

A lane has one thread, and a message costs it one publish, and a delivery and an ack for each subscription. So the highest rate is that at which all of these fit, and any publish beyond it only postpones work. Nothing needs to be measured or steered for that, as long as no delivery is held back by anything but its own consumer. Three things did hold them back.

1. **A consumer got 256 KiB in a turn**, while the publishers got a mebibyte. That bound is meant for what waits in memory for a slow consumer. Now the queue is offered to the kernel when it is reached, and only a full socket holds a consumer back. A bound of 4 MiB had also worked, but would let every stalled consumer hold sixteen times the memory.
2. **Grants lay behind acks.** Busy sockets share a mebibyte a turn, down to 4 KiB each, and a consumer's socket counted as one of them. Its acks piled up, and its permits were stuck behind those. Now a socket that has brought only acks and grants gets a second read of the full size.
3. **Turns grew with the overload**, to 4 KiB for each busy socket. A consumer gets its 1,000 permits' worth once in two or three turns, so the busiest topics lost ground.

## What each change gains

One broker with one thread, 1,200 topics with three subscriptions each, 1,600 producers' sockets and 12 consumers', 400,000 messages a second offered, and data in memory. Each row is one run of 7 to 9 s, at a real-time priority on a busy machine, so rates differ by a fifth between like runs. The share that is delivered is of the last four seconds.

| Changes | Topics' skew | Acknowledged, thousands a second | Delivered | Longest stall of a subscription |
|---|--:|--:|--:|--:|
| None | 0.7 | 143 to 207 | 40% | 8.4 s |
| Early writes | 0.7 | 134 to 163 | 56% | 5.3 s |
| Acks in full | 0.7 | 109 to 159 | 100% | 0.5 s |
| Both | 0.7 | 138 to 194 | 100% | 0.3 s |
| Both, and turns of 1,024 publishes | 0.7 | 117 to 139 | 100% | 0.3 s |
| **Both, and turns of 4,096** | 0.7 | 119 to 160 | 100% | 0.3 s |
| Both | 1.1 | 125 to 155 | 84% | 1.4 s |
| **Both, and turns of 4,096** | 1.1 | 123 to 143 | 100% | 1.1 s |

Short turns cost throughput, since a topic's publishes in one turn share its work. So they are only as short as the skewed load needed.

With one topic and batches of 1 KB messages (`tools/peers/streams`), 305 MB/s were acknowledged and 251 delivered before. With early writes alone it was 272 and 273.

## Not built

**Holding publishers back while a subscription lags.** A lane cannot tell its own slowness from a consumer's, and a slow consumer must never slow a producer.

## What is left

A consumer that shares its socket with busy producers has its grants behind their publishes. A grant can be used only after a round trip to storage, which is long while a disk is the limit, so one consumer with 1,000 permits gets 1,000 messages in each such trip.

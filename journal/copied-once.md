# Large frames are sent from where they lie, and kept where they arrive

**Verdict.** A broker hands large bodies to the kernel by vectored writes, and a storage node reads a large frame into memory that its store then keeps. **It stands, but gained less than was hoped**:
about a tenth of the brokers' CPU, and nothing that these runs could show in the highest rate. A faster hash for fingerprints was tried and **dropped**.

## The problem

A profile had a third of both busy threads in copies, about seven for each byte in the broker and six in each storage node. The aim was 6 CPU seconds for a gigabyte, where it was 11 to 13.

| Copies of a large entry in our own code | Before | Now |
|---|---|---|
| Broker: out of the read buffer, into the entry's own memory | 1, and up to 2 for a frame that a read has cut | The same |
| Broker: into the frame that all seats share | 1 | 1 |
| Broker: into each seat's output, and each consumer's | 4 | 0 |
| Node: out of the read buffer, and into the turn's room | 2 to 3 | The first 4 KiB |
| Node: into the journal's batch | 1 or 2 | 1, since a direct write must be aligned |
| Node: into the buffer, and from there into the chunk | 2 | 0, [where the segment is kept](written-once.md) |

The entry's own memory stays, because the tail cache would otherwise pin a whole read buffer for each entry.

## What it gained

Five nodes and three brokers with their data in memory, on twelve cores of a busy machine, without the optimisation profile. Both builds write once. Entries have 100 KB and one consumer. The runs alternated.

| | Before | After |
|---|---|---|
| 400 MB/s over 100 topics: the brokers' cores | 2.52, 1.80, 2.01 | 1.70, 1.84, 1.69 |
| ...the storage nodes' cores | 2.46, 2.51, 2.51 | 2.56, 2.51, 2.36 |
| ...publish p99, ms | 3.0, 2.1, 4.5 | 2.2, 1.9, 1.7 |
| One topic: the highest rate, MB/s | 391, 337 | 329, 344 |
| ...the storage nodes' cores | 1.68, 1.60 | 1.38, 1.38 |

That is 10.5 s for a gigabyte, so **the aim is missed**. About 2.5 of them are the memory file system's own work, which a disk does not have.

**The wrong guess was that copies were a third.** On this processor they are now 8% of a saturated lane, SipHash is 11% and checksums are 4%. The four sends are 59%, because over loopback the sender also runs the receiver's TCP.
Below saturation each entry travels alone, and waking up costs as much as sending. So what is left is the kernel's. `MSG_ZEROCOPY` copies anyway over loopback, and was not tried. To have one seat pass the frame on to the others would free the lane, but adds a hop to every publish.

## The hash

Under a key of level 2, long entries were to be condensed by a faster keyed hash before SipHash. One variant was built, in the commit "Try POLYVAL for the fingerprints of long entries". The best of 60 passes over warm memory on an EPYC, in GB/s:

| Entry | **SipHash-1-3** | POLYVAL, then SipHash | HighwayHash | BLAKE3, keyed |
|---|--:|--:|--:|--:|
| 512 bytes | 5.4 | 3.2 | 5.4 | 0.7 |
| 1 KiB | 5.6 | 4.2 | 6.7 | 0.7 |
| 100 KB | 5.8 | 5.8 | 8.5 | 7.1 |

The best would save 0.06 s for a gigabyte, or 3% of a saturated lane, at the price of a second stored format for good. XXH3 is faster, but messages can be made that collide under any key, and a collision drops a message.

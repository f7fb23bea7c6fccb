# Telling a resend from a new send

**Problem.** We began with Pulsar's rule: a send at or below the producer's highest stored number is a duplicate. Two bugs
showed that numbers do not rise on the wire: [overtaken sends](bugs/overtaken-send-called-duplicate.md) in Go and C++, and
[chunks](bugs/chunks-doubled-and-dropped.md) everywhere. If 10 is stored and the broker dies, a resent 1 may be stored or not.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Turn deduplication off for those clients | Every failover would double messages. |
| Remember the numbers that were jumped over | Go and C++ tell only a batch's first number, so every batch looks like a jump. A bounded list must then guess about old ones. |
| Count a batch as its first number and its size | A delayed message takes a number from the middle of a batch. It would be dropped. |
| Remember the last few hundred numbers | About 500 bytes in each checkpoint of each producer, against 12. |
| Search the topic's tail | Exact, but a read from storage in the path of every reconnection. |
| **Go by the order of the resends** | Chosen. |

**The rule.** Clients resend in the order in which they first sent, and what is stored is a prefix of that order. So if a
resend holds any stored entry, it holds the *last* stored entry, after all the others. A send that its number cannot decide
waits. A known duplicate after it makes it a duplicate. A new number after it makes it new. So does the end of the resends.

The end cannot be seen, so it is inferred: 100 ms without a send, and then an answered ping. A timeout alone would double
messages whenever the network stalled in mid-resend. Every doubt ends in storing, never in dropping.

A mark gained the highest number ever stored, the last entry's checksum, and the last run of consecutive numbers: about
13 bytes. The run lets a new producer that repeats consecutive IDs on purpose be answered as Pulsar would.

**A wrong guess.** We first trusted that run after a reconnection too. But until its first receipt, the C++ client takes up the
broker's count at each reconnection, and so gives new messages the numbers of those that it is resending. The reviewer read that
in its source, and the simulator then lost messages within 100 seeds. After a reconnection only the checksum counts now.

Java's whole messages keep the old rule. Its numbers do rise, and connectors that use offsets as IDs count on it.
The exception is a reconnection under [a name that a second producer has used](bugs/replaced-producer-called-duplicate.md).

**What it costs.** A resend that ends in a doubtful send waits 100 ms and a round trip. A message is stored twice if its client
pauses that long in mid-resend while it answers pings, or if a lane holds more than 64 MiB of doubtful sends.

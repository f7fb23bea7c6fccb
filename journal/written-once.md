# Large entries stay where the journal has written them

**Verdict.** Under a load of large entries, the journal writes one long segment for each buffer, and the flush keeps that file as its chunk.
A byte is then written 3.1 times for three copies, where it was 6.1. **It stands**, and is of level 2. Small entries are still [written twice](shared-chunks.md), because they need sorting.

    cargo test -p storage-engine --test node -- kept_segments:: crashes::
    ledgerline bench --rate 1300 --message-bytes 100000 --topics 100 --producers 100 --subscription a:failover

## The problem

Batches of 1 KB messages from the Java client reached 204 to 312 MB/s, where Kafka reached 482 to 501 on the same disk. That disk takes 1.9 GB/s, and 312 MB/s at 6.1 bytes for each is all of it.
**The roofline** is a third of the disk, or 630 MB/s. A trial that threw the chunks away, and so could read nothing back, reached 412 to 416.

## Options

| Option | Outcome |
|---|---|
| A second log for large entries, beside the journal | Not built. A frame nearly always has a small entry too, so most commits would need two syncs. |
| An index that points into the journal's segments | Not built. Reads, scrubs, rewrites, holes and deletion would each need a second kind of file. |
| A hard link from a chunk's name to the segment | Not built. The journal must then never reuse a file that has another name, and a crash hides which do. |
| Keep segments of 8 MiB, several for each flush | Not built. What has come since the last of them ended would be written twice, which is up to an eighth, and most in overload. |
| **One segment for each buffer, which becomes the chunk** | Chosen. |

## The design

- **The record.** In bulk, an entry of 16 KiB or more is journaled with the 16 bytes that precede it in a chunk. Its bytes are then a valid run as they lie, so no index and no reader has changed.
- **The cut.** When a buffer is frozen, the next batch begins a new segment. So a segment that is kept holds nothing that only the journal has.
- **The flush** appends the buffer's small entries, sorted, and two copies of the header. It syncs the file and renames it. That rename is the chunk's publication and the journal's checkpoint in one step.
- **Only the oldest segment may go**, as before, or replay would take the missing batches for damage. The flush waits until the earlier ones are recycled. Had it copied instead, one slow flush would have left the next with an unrecycled segment, and so on for ever.
- **The choice** goes by the last buffer. It must have filled within five seconds, large entries must have been 85% of what was written, and the disk must have room for four such segments. The flush checks the 85% again, so a kept file wastes 15% at most. It was 1 to 2% with entries of 100 KB.
- **The way back.** Once small entries and padding have wasted about 6 MB, the journal returns to its ring of short segments, without waiting for the buffer to fill.

## What it gained

Five nodes took 130 MB/s in entries of 100 KB, on a busy machine. Over four seconds they wrote 755 MB/s before, and 402 after: 5.8 bytes for each, and 3.08. A node's first buffer is always copied, so a whole run of nine seconds came to 3.3.

On a quiet machine with Java's batches it is 3.2 bytes for each, and the highest rate rose by about a quarter, together with [the other changes](reading-ahead.md#beside-010-on-a-quiet-machine).

## What it costs

**A sync into a new file is slower**, because the file system must record the blocks' first use. To write zeros beforehand would be the second write again. Five writers on one busy ext4 disk, the median of two runs each:

| Direct, synced writes, ms | Overwriting | **After `fallocate`** | Growing |
|---|---|---|---|
| 256 KiB | 0.55, 0.54 | 0.89, 0.93 | 0.63, 1.23 |
| 1 MiB | 2.4, 2.1 | 3.0, 3.3 | 4.0, 3.6 |

Such a sync also waits for whatever else the file system's own journal holds, so it suffers more from other programs on the same disk. That is why a node that takes under 6 MB/s keeps the ring.
Reusing the files of expired chunks would bring the first column back where a retention is set. It was not built.

**Each large entry is a run by itself**, so a topic's backlog is read in pieces of one entry, and no longer of 64 KiB or more. That set the threshold of 16 KiB.

**A flush no longer rewrites what the journal's disk has spoiled.** Such damage is found by the next read or scrub, as in any chunk.

## Tests

The crash test cuts the power at every write of workloads that keep segments, and catches the planted bug `cut-comes-late`. The simulator and the fuzzer count an entry of 56 bytes as large, and keep a segment that is as little as a tenth full. Four seeds in five kept some.
`kept_segments.rs` uses the real thresholds. It counts the bytes written, fills the disk at sixteen moments, and damages each copy of the header.

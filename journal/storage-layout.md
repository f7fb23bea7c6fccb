# How a storage node lays out its disk

**Verdict.** A node has one reused journal, and one self-describing file for each generation, sorted by ledger. **The journal stands.** [Shared chunks](shared-chunks.md) have replaced the files.

## The problem

A node of the target cluster holds 3 TB in 2,800 generations, 9 billion entries, of which 38 generations are open. A node of a small
cluster has 600 to 1,000 open at once. Either takes tens of thousands of entries a second, for thousands of ledgers, and must be able to
read one slow ledger back without reading its neighbours. Memory must not grow with the entries, and any byte may be damaged.

## What was built

- **A journal** of 8 MiB segments, written out beforehand and reused. Every batch's checksum covers the cluster, the segment's number and
  the offset.
- **One file for each generation**, a row of chunks. A chunk's header lists its runs, so the file describes itself. An entry keeps its
  producer's CRC32C, xored with a hash of its full name: flushing computes no checksum, and no index, however wrong, can make a read return
  another entry.
- **An index file** beside it that is only copies of those headers, added after the data is synced. It is never synced itself, since whatever it
  lacks is found by walking the headers.
- **No checkpoint file and no manifest.** Renaming a segment to a new number disowns all that it holds, so that one step is checkpoint and
  recycling. The directory is the list of generations. A file that does not exist cannot be corrupt.

## Rejected by reasoning, never built

| Option | Why not |
|---|---|
| Shared entry logs and a key-value index, as BookKeeper has | A key for each entry, and deletion by compaction. Here deletion is an unlink. |
| Sync the data, then the index, then a checkpoint file | Three syncs where one will do, and two more files whose damage needs an answer. |
| `syncfs` at a checkpoint | One call, but it writes everything at once, other programs' files too. |
| Cutting a torn tail off at the start | It needs a read of every file, and certainty that the tail is torn and not damaged. New chunks go after it instead. |
| A cache of open files | An open is a few microseconds beside a read of a hundred. Without a cache, nothing has to be bounded or invalidated. |

Opening for every transfer has one price. A failed background write is reported to the next sync only while the kernel keeps the file's inode. If
it evicts the inode first, the loss is found by checksums and repaired from other seats, instead of ending the process.

## A thousand open generations

A segment is free only when every generation with an entry in it is synced. So the generations take turns, oldest first, paced by the bytes
that the journal writes: one round for every 160 MiB. At 300,000 entries a second over 600 generations that is an even 340 syncs a second.

**The first version was wrong here.** One job wrote a generation's buffer and then synced it, and the next flush waited for that job. On a
quiet disk nothing showed. On a disk shared with several compilers, where a sync took up to 9 ms, the buffers filled, the node stopped reading,
and 300,000 entries a second became 60,000, with a median latency of 4.5 s. Syncs are now jobs of their own, up to four side by side. On that
busy disk, 64 files took 2.4 to 8.8 ms each when synced in turn, and 0.9 to 2.0 ms each on eight threads. Starting their writeback first with
`sync_file_range` did as well (0.8 to 2.7 ms), but needs `unsafe`.

## The buffer

The first buffer filed each entry under its ledger, with its payload in an allocation of its own. That insert was the top line of the profile,
and with the allocations and frees about a third of the node's time: all cache misses. Entries are now piled up in order of arrival, in 8 KiB
blocks, and sorted once, when the chunk is written. A read or a fence searches the pile, which is 2 MiB at most.

A wrong guess: the same profile showed CRC32C at a tenth of the time, so `crc-fast` was tried. It is twice as fast on 8 KB (182 ns against 428),
but saves 7 ns on an entry (21 against 28). It was not worth a second crate.

## Starting with two days of data

`cargo bench -p storage-node --bench start` builds 2,800 generations with the 600 chunks and 30,000 runs of a full one, fills the journal, and
drops the page cache. The entries in those files have one byte, since no step below reads them. One run, on an 8-core virtual machine:

| Step | Seconds | Resident afterwards |
|---|---|---|
| Start, replaying the journal | 0.56 | 138 MB |
| Fence the 38 open generations | 0.012 | 138 MB |
| Survey all 2,800 from their indexes, as reconciling does in the background | 10.2 | 135 MB |

Replay does not ask which entries had already reached their files, so a restart stores up to one journal's worth twice. The duplicates go when the
generation is dropped or rewritten.

# Fuzzing behind the checksums

**Verdict.** A fuzz target reads its bytes as decisions and makes the checksums good, so that hostile input gets behind them. **This stands.**

**Problem.** Every frame, batch and header has a checksum, so random bytes test one comparison. And the input that
hurts decodes well: an ack for entry 2^63, a batch of two billion messages.

**Choice.** A target reads its bytes as *decisions*: which command, which edge value, where to mangle. Checksums
are then made good. The same targets run from fixed seeds in `make test` (2 s), from fresh ones in `make fuzz`,
and under libFuzzer in `make fuzz-guided`, which needs no nightly compiler without a sanitizer. Raw bytes with a
corpus of captured frames were rejected by reasoning: they are of no use without coverage guidance.

A run fails if it panics, never comes to rest, or holds more than 256 KiB (decoders) or 2 MiB (machines) at once.
After hostile clients, a bystander must be served, also by the next owner. After damage to a disk, the node must
return only what was written.

**Runs**, each on one core of a busy machine:

| Target | Guided runs | Seconds | Edges covered |
|---|---|---|---|
| client-frames | 561,642 | 200 | 2,490 |
| client-commands | 42,057 | 120 | 12,369 |
| storage-frames | 50,451, until the third finding below | about 15 | 3,965 |
| storage-requests | 44,574 | 70 | 5,615 |
| disk | 78,465 | 200 | 5,794 |
| state-ledger | 59,529 | 120 | 12,638 |

Fresh seeds ran for 30 to 50 s a target: from 53,000 runs (state-ledger) to 685,000 (storage-frames). We expected
guidance to find more. It did not: seeds run three to five times as fast, and found all four of these; guidance, one.

A later run on the finished broker found nothing new: 90 s a target from fresh seeds (91,000 runs of client-commands, 1.8 million
of storage-frames), and 60 s of guided client-commands.

**Found.**

1. A forged state ledger could start a topic in a generation that was never opened: `bugs/topic-starts-in-the-future.md`.
2. It could also use up a topic's subscription ids, so that two subscriptions shared one. Same file.
3. The storage decoder made room for as many items as a list claimed, up to serde's own limit of 1 MiB a list.
   It now believes 512.
4. A chunk header that is forged with a good checksum can claim gigabytes beyond its file's end.
   The next chunk then goes after that gap, as it must after a real truncation. The disk in memory filled such a
   gap with 44 MB of zeros, and now refuses it. A real file would be sparse, but a read of the forged run could
   ask for up to 4 GiB. Damage cannot do this without also matching a CRC32C. Runs that end beyond their file are now left
   out of the index; the gap remains.

Three more runs went over a cap because the harness was counting itself: the node that supplies sample replies to
the decoder, and twice the disk in memory (1.6 MB of 2.4; and after 92 takeovers, when the lane held 409 KB of
2.5 MB). The caps stayed. That node is now left out of the count, and a run ends at 12 owners or 512 KiB on disk.

**Not fuzzed.** A storage node's hostile *replies* reach the decoder but not the lane, apart from state entries.
Inputs are at most 4 KiB, so memory that grows slowly with a client's traffic would not be seen.

# A damaged pack went unnoticed while the disks had its generation

**Symptom.** One bit flipped in a pack of a quiet shard. No restore point was whole from then on, although the disks had a good copy.

**Found by** reading [the fix for a lost pack](a-lost-pack-was-not-uploaded-again.md).

**Cause.** The owner's regular look compared only sizes. Bytes were read when a generation left the disks, and a quiet shard's newest never leave.

**Fix.** The owner also reads those generations back in turn, as it does before one leaves, and uploads again what is damaged (`ledger/src/owner/patrol.rs`).
By default a small generation has a turn about every half hour, and a large one [twice a day](a-takeover-restarted-the-patrol.md).

**Cost.** A shard downloads up to 120 MiB a day, or sixteen generations if they are larger than that.

**Test.** The case `backup/damaged-pack-is-uploaded-again`.

# Acks used up the reserve while the bucket was down

**Found by** an independent test of the core, on small disks.

**How it showed.** The bucket was down until the disks had filled, and consumers went on acking. After 394,000 acks a reserve of 4 MiB was gone, and nothing could be read. If the broker restarted then, the bucket's return did not help.

**Cause.** On full disks a state ledger is replaced by a snapshot and trimmed. But no trim was made in a generation that awaited its upload, because a restore point might name it. So dead state stayed.

**Fix.** While the disks are full and a shard's uploads are stuck, its owner gives no cut. The generations that it has opened since its last cut are then named by no restore point, and are trimmed without an upload. Later cuts carry the notes of those trims. Uploads count as stuck once one has failed, or is a whole `bucket_seconds` late.

Two other ways were rejected unbuilt. Slower commits only put the end off. Trimming what a cut names would need the keeper to withdraw that point, and so a new durable record that outlives a takeover.

**Cost.** No restore point falls within such a time. None could have been used before its end.

**Limit.** A new owner cannot know its predecessor's last cut. So each takeover in such a time keeps that shard's state ledger, as it then is, until the bucket returns.

**Tests.** `storage/acks-on-full-disks-without-the-bucket`, and those in `ledger/tests/owner/stuck_uploads.rs`.

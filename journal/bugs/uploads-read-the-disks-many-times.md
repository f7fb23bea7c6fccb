# Uploads and late services read the disks many times over

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Nothing fails, and the settings are the defaults. With 204,800 topics and 36,000 messages a second, the nodes read 227 bytes for each that was published, 505 generations came to wait for the bucket, and no restore point was made in 335 s. With 256 topics they read 1.3. Two services that started a minute late on a feed of 1,024 shards made the nodes read 40 GB for 1.5 GB of backlog.

**Cause.** `Upload::ask` walks a generation by topic, while a node's chunks are cut by time, so each gather wants a few entries from every chunk. `Archive::reap_pieces` in `storage-engine/src/store/archive/gather.rs` reads a whole piece of 512 KiB as soon as two runs lie in it, and the cache keeps only 128 pieces. Slow uploads then overlap, and evict each other's pieces.

**Proposed fix.** Read data in the order in which it lies, and never beyond a generation's own part of a chunk. Give the permits for uploads to the oldest generation first.

**Test.** The cases `limits/uploads-read-the-disks-many-times` and `limits/late-service-reads-the-disks-many-times`, which are expected to fail.

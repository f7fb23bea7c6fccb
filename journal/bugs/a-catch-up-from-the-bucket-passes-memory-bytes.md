# Reading from the bucket takes a small broker beyond `memory_bytes`

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Brokers with 256 MiB serve 12,000 topics each, and two services read 40 s of a feed from a bucket that is a directory. A broker's own memory rose from 192 to 383 MiB, and to 232 MiB when the same came from the disks.

**Cause.** It is not traced. `bucket/src/directory.rs` uses an unbounded pool of blocking threads, each of which keeps a heap. Only the cache is scaled by `memory_bytes`, and not what is being fetched or unpacked.

**Proposed fix.** Charge what is fetched from the bucket to the read budget, and give that work a fixed number of threads.

**Test.** The case `limits/catch-up-from-the-bucket-passes-memory-bytes`, which is expected to fail.

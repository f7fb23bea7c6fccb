# The tests filled the disk

**How it showed.** On a machine with 32 cores and 16 GB of free disk, `.ci/run` failed thirty tests of the metadata store at once. In each, etcd had
ended with status 1 or 2. The same commit had passed there half an hour before, when its build folder was already on the disk.

**Cause.** Every etcd member reserves two log files of 64 MB, and `cargo test` started a cluster for each core. Together they took 9.2 GB, beside a fresh build
of about 8 GB. With the temporary directory on a file system of 5 GB, 29 tests fail with the same two statuses, and etcd's log says that no space is left.
The disk was not measured during the first failure, so that likeness is the evidence.

**Fix.** At most ten of these tests run a cluster at once. `.ci/run` keeps no caches for incremental builds, and prints the free space if it fails.
No test's limits, timing or workload changed: a test waits for its turn before it starts anything.

**Test.** `cargo test -p metadata --test etcd` with `TMPDIR` on a file system of 5 GB. The suite does not run that itself.

**Cost.** None to the product.

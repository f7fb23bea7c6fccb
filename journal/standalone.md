# Standalone is the real system in one process

**Verdict.** `standalone` is the real broker and storage node in one process. Only the metadata store differs. **This stands.**

**Problem.** Laptops and application tests want one process, no etcd, ready within a second, and data that survives a
restart. A second, simpler broker would behave differently from the one in production, which defeats testing against it.

**Chosen.** The real broker and the real storage node run as threads and talk over loopback, with one seat (E = Qw = Qa = 1)
and 8 shards. Only the metadata store differs. It is the simulator's store in memory, which already passes etcd's contract
tests, with each commit synced to a [redb](https://www.redb.org) file, and [to its copy](bugs/standalones-metadata-had-one-copy.md), before it is answered or watched. Leased records are
not saved, so a restart waits for no lease. It was ready after 119 ms on a new directory and 117 ms on an old one (one run
each, debug build, busy machine).

**Rejected by reasoning, never built.**

- *Serving etcd's gRPC interface from the process.* No other crate would change, and the commands that take `--etcd` would
  work too. But it opens one more port without authentication, and imitating leases and watches is more code than the seam.
- *Rewriting one whole file at each commit.* No dependency, but creating n topics would write n² records.

# The records of closed generations outgrew a storage node's memory

**Found by** [a long run under rolls and deletion](../storage-memory.md#under-rolls-and-deletion), and traced with a heap profile.

**How it showed.** Nodes with `memory_bytes` of 120 MB took 12,000 messages of 64 bytes a second, on 8,000 topics in 8 shards, with generations of 256 KiB and a retention of four minutes. They passed their setting after about 200 s, and went on growing.

**Cause.** The reconciler kept every closed generation's record whole, which was 28 KB for one with some 900 ledgers. At 930 generations those were 26 MB of 87 that were live. The other large parts have bounds: the cache of indexes had 17 MB, the buffers 15, and the open group's slices 13.

**Fix.** The lists of ledgers get an eighth of the setting. Beyond half of that, an idle generation lets go of its list, and its record is read again before any work or rewrite. Beyond all of it, no record is read while surveys wait for the disk.
In one run of four minutes, the node with the fix stayed at about 92 MiB from 940 generations to 1,480, with one sample of 101. Its two neighbours without it went from 106 MiB to 127, with one sample of 135.

**Second fix.** Records that waited for a pull or a repair stayed whole, so a node with an empty disk held them all. They now let go of their lists too. The pull that is next in turn has its record read again, and keeps it until it begins. To stop reading records at the bound instead would have hidden the most urgent repairs behind pulls that never end. One seed in thirteen has 0 or 800 bytes for the lists.

**Cost.** Where the lists do not fit, which by default is beyond 800,000 ledgers, a repair takes one more read of etcd for each generation. Damage in such a generation is not mended while etcd is away.

**What is left.** Each generation still takes about a kilobyte, and four bytes for each ledger once it is partly trimmed. That is not counted against the setting, so 50,000 generations take 50 MB besides.
With 3,000 topics, 30,000 messages a second and a retention of a second, nodes without the fix reached 79 MiB in eight minutes, ever more slowly, as the cache of indexes filled. The first run, of 12 minutes on a starved machine, has not been repeated.

**Tests.** `records_that_wait_for_a_pull_stay_within_their_memory_and_are_all_pulled`, `a_record_that_did_not_fit_in_memory_is_read_again_and_rewritten_whole` and `damage_is_judged_by_the_whole_record_although_that_did_not_fit_in_memory`.

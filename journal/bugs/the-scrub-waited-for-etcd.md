# The scrub waited for etcd

**Found by** an independent test of [the bound on a storage node's records](records-outgrew-a-storage-node.md), which caused it.

**How it showed.** A node that had let go of its lists of ledgers finished no scrub while etcd was away: none in 30 s, against ten. It noticed none of some 70 damaged runs.

**Cause.** No work was done on a generation without its list, and the scrub takes one generation at a time.

**Fix.** A scrub needs no list. If the archive has lost nothing, the last survey stands. Otherwise the generation counts as behind, and its record is read to see what is missing. That still waits for etcd, but holds up no other generation.

**Test.** `a_scrub_needs_no_record_until_it_finds_damage`.

# A node that was killed during its first start never started again

**How it showed.** Standalone said "Not a redb database" for good. A cluster's only member waited for a quorum for good. Each happened in a few of 50 random
kills.

**Cause.** The embedded store was created under its final name, and redb refuses a file that it has not finished. etcd creates its log before it writes the list
of members there, and takes a log without entries for a cluster without members.

**Fix.** The embedded store is created as a draft, and gets its name once it is whole. A member that founds a cluster first sets aside a log that has nothing
beyond its header. A damaged log has more than that, and is left alone.

**Cost.** Two more syncs at the first start.

**Test.** `a_first_start_that_was_cut_short_is_begun_afresh` and `a_member_that_was_killed_before_its_first_entry_founds_its_cluster`.

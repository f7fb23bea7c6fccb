# A salvage joined the parts of two commits, and its shard stayed closed

**Found by** the simulator, in one seed of 40,000 (84004400010234 at `3d069a9`). etcd was restored, and an operator accepted the loss of part of a shard's state ledger.
The shard then stayed closed for good, and its alert blamed another build.

**Cause.** A salvage reads every commit up to its first lost entry. But a generation that is gone altogether leaves no lost entry behind. So the beginning of one commit
was joined to the end of another, which could not be decoded. Commits now span generations more often, since they are written in slices.

**Fix.** Each entry says how far back the last snapshot begins, and within a commit that distance grows by one. A salvage ends a commit where it leaps, and after its last entry.

That still missed a gap if the distances happened to fit, or within a shard's very first snapshot, whose entries name none. The salvage then closed the shard, or made up a topic's
name from the halves of two. So what follows a leap in the generations' numbers is now believed only if the commit is whole, and can be read to its last byte.

**Cost.** Numbers also leap over a generation without state entries. If a commit spans one and has lost its end too, the names between the leap and the loss are given up.

**Test.** `the_parts_of_two_commits_are_not_joined_across_a_generation_that_is_gone` and `a_gap_that_the_distances_do_not_show_makes_up_no_name_and_closes_no_shard`. The seed passes too.

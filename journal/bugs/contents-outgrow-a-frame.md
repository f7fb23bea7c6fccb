# A long history's contents outgrow a frame

**Put off, and still open.**

**Found by** reading, in an independent test of racks. It has been shown by size alone, and not on a running cluster.

**Cause.** Each generation begins with all closed records, in one entry. A ledger takes about six bytes there, so 650 generations of 75,000 busy topics exceed a frame's 256 MiB. The shard could then confirm nothing.
With hourly rolls that took under a month.

**Fix.** The age and the size at which a generation rolls double with each 16 MiB of contents, so by themselves they no longer get there.
**Cost:** such a shard's generations are longer, each about a thirtieth of its history. Retention still asks for its own rolls.

**What is left.** Other rolls add records as before: takeovers, faults, retention, 2^25 entries, and a bucket's uploads, of which 650 take a day and a half. Merging helps little at that width, since a draft then has three sources and takes two rolls.
The cure is contents that list only what has changed. That changes what rebuilds and restores read, and has not been tried.

**Tests.** `a_long_history_gains_generations_ever_more_slowly`, and `known_issue_the_contents_of_any_history_fit_in_a_frame`.

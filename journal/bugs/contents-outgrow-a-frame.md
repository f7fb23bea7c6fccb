# A long history's contents outgrew a frame

**Found by** reading, in an independent test of racks. It has been shown by size alone, and not on a running cluster.

**Cause.** Each generation began with all closed records, in one entry. A ledger takes about six bytes there, so 650 generations of 75,000 busy topics exceed a frame's 256 MiB. The shard could then confirm nothing.
With hourly rolls that took under a month.

**Fix.** Contents of over 16 MiB are written in parts of that size, as the generation's first tickets. A rebuild takes them only whole. If a part is missing, nothing later was confirmed, and the generation before still has its own.
Also, the age and the size at which a generation rolls double with each 16 MiB of contents.

**Cost.** Such a shard's generations are longer, each about a thirtieth of its history, and each roll still writes all its records before the next publish is confirmed. Contents that list only what has changed would end that. An earlier build cannot rebuild from contents in parts.

**Tests.** `the_contents_of_any_history_fit_in_frames`, `long_contents_are_written_in_parts` and `a_long_history_gains_generations_ever_more_slowly`. The simulator ran 300 seeds with parts of 150 bytes, through rebuilds and restores, and its one failure was a producer's. No real cluster of that size has run.

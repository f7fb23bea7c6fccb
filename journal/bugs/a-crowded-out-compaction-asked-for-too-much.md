# A compaction that rivals had crowded out waited for twice its room

**Found by** `storage/first-compactions-fill-the-disks`, which failed once on a busy machine.

**How it showed.** Four tables of 6 MB filled the disks together. One pass gave up and then waited for 12 MB, although its table would have fitted many minutes before. Retention freed nothing of its topic.

**Cause.** A pass that had written a quarter of its table when the disks filled was taken to have filled them alone, and so to be larger than its estimate.

**Fix.** It asks for twice the room only if it has really outgrown its estimate. Otherwise it asks for the same room once more, and for half as much again after each further failure, so that it cannot fill the disks over and over. An operator's request begins afresh.

**Test.** `a_pass_that_others_have_left_no_room_gives_its_blocks_back_and_needs_no_more_room_than_before`.

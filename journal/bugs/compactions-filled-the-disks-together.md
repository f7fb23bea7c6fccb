# Several compactions filled the disks together, and none could end

**Found by** an independent test of [the fix that keeps the reserve](the-reserve-was-eaten.md).

**How it showed.** Four topics were compacted for the second time at once. Each table would have fitted. The disks filled, every pass waited, and producers were refused until a topic was deleted.

**Cause.** A pass looked at the room when it began, and then only once the disks were full. Its blocks lie behind the old table, so they cannot be trimmed before it ends.
The room that it saw also had the nodes' whole reserves in it, and shrank to a part of those once they were full. So even a lone pass could be caught.

**Fix.** A pass writes a block only while all the rest of its table fits, so the last to write can always end. Lanes learn the free space late, so tables are paced to take seconds over it,
and a pass pauses at random when others take half of what it could spare (`topics/src/compaction/right_of_way.rs`). Nodes always offer half of their reserve, and one large disk or rack makes no room by itself. An independent test found that two small disks were at first added up, although each gets every block.

A pass gives up on full disks, and [may then ask for more room](a-crowded-out-compaction-asked-for-too-much.md). One that had only waited for another asks for no more than before.

**Rejected, by reasoning.** A reservation in etcd or on the nodes would need a lease, and a new message.

**Cost.** Until a pass has written a sixth of the free space without seeing a rival, its lane writes tables at no more than a quarter of the free space a second, divided by the lanes up to 16. With 100 GB free that is 1.5 GB a second.

**Limits.** Publishes can still take the room that a pass needs. It then [gives its blocks back](a-restart-strands-a-compaction.md), and is a table which does not fit, as in [the runbook](../../docs/operate/runbooks.md).
The pauses are random, so it is only unlikely that passes overdraw together.

**Rivals were thought to take hours**, because a second reading found the model's limit raised from 3,600 s to 20,000. The limit is back, and the test met it with no other change: 16 tables that each took 70% of the room were made within 1,930 s.
But 2 of 3,000 such runs never ended. Contests had used up what the passes could spare, and then two went on within the moment that news of the free space takes.
A pass that has given way now takes its turn with a chance that falls with what it can spare, and its pauses no longer grow. All of 30,000 runs end, the slowest after 1,986 s.
A pass that can spare next to nothing waits four times as long for its turn as it did.

**Tests.** `storage/first-compactions-fill-the-disks`, `storage/second-compactions-fill-the-disks`, `passes_that_begin_together_all_finish_although_only_one_table_fits`, `passes_that_have_little_left_to_spare_do_not_overdraw_it_together` and `one_large_disk_makes_no_room_by_itself`.

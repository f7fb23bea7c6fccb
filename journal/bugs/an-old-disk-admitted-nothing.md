# An old disk beside an empty one lost messages in silence

**Symptom.** Two nodes took a message while the third was down. One returned on an earlier copy of its disk, and the other on an empty
one. The topic was served without the message. With two empty disks it rightly waits.

**Cause.** An old disk looks whole, so it admitted no loss, and a recovery counted only one bad disk.

**Fix.** A disk has a count, its *mark*. The node raises it at each start, and every second while it takes entries, first on the disk
and then in etcd. A disk whose mark is below etcd's answers fences as one with a gap in its journal does. Its mark stays low until it has caught up.

**Rejected, by reasoning.** Giving the old disk a new ID. Recoveries would then ignore the entries that it still has, and if all the
disks were old, accepting the loss would give up whole generations.

**Cost.** A new file and a new key for each disk. Three syncs and one write to etcd at each start, and every second on a busy node.
Disks that are restored from copies older than etcd's now stop their shards until an operator accepts the loss.

**Narrowed since.** The mark rose at fixed seconds, and not when the node was told to stop. So a copy from just before an orderly stop passed for current, and so did a quiet node's copy of any age if the node died
in the second after its next entry. A node now raises its mark as it stops, and one that has been quiet does so within 20 ms of a sync, eight times in a row. A stop takes up to two seconds longer if etcd is away.

**What cannot be fixed.** A copy that was taken after the last mark, or restored together with etcd, is a state that the disk could have
had after a crash. Only a write to etcd before every receipt would tell them apart, once the owner and the other copy have gone. Publishing would then stop
whenever etcd does. The interval was ten seconds at first, which left more of this than need be.

Nor can the messages be saved, since both of their copies are gone. All that a fix could add is to stop and say so, and it would then have to stop in the same way when only one disk is bad.

**Tried, and undone.** We counted every restarted seat as one that may have lost entries, once another seat of its write set admits a loss. That stops the shard in the test below. But a restart beside one emptied or damaged disk is within
the promises, and in 41 of 500 simulated runs a shard that had lost nothing then waited for ever for `accept-loss`. Doing so only while a third seat is empty still stopped 16 of the 500, and misses the same loss when that seat
was merely behind. Neither notices two old disks, which look like any power cut. The operator could learn nothing more than the broker, and would come to accept losses unread.

**Test.** `an_old_disk_beside_an_empty_one_waits_for_an_operator_and_keeps_what_it_has` in `tests/scenarios/lost_data.rs`,
`a_disk_that_was_copied_while_its_node_ran_knows_that_it_is_old`, `a_disk_that_was_copied_just_before_its_node_was_stopped_knows_that_it_is_old`
and `a_quiet_node_raises_its_mark_at_once_and_a_busy_one_every_second`.
The remainder is shown by `a_disk_that_is_only_a_moment_old_beside_an_empty_one_loses_only_that_moment` in the same file.

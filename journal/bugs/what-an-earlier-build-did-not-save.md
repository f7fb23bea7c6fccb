# Two things that `e6206ed` did not save are missed once, at the upgrade

Neither can be mended, so both are a note in [the manual](../../docs/operate/upgrade.md), and no longer tests that are expected to fail.

**A reader's place.** That build saves nothing of a reader. So at the reader's last move away from it, the new owner sees only the subscribe, and [the old faults](reader-loses-its-place.md)
show once more: one that began at the latest message and has had none misses what came while it was away, and one of pulsar-rs goes back to its start.
No fix is possible in the new build. The state and the subscribe are the same as for a new reader, which must begin where it asks.

**The end of a batch.** That build saves [a batch's first sequence ID](a-batch-hid-its-numbers.md) as a name's highest, if the client is Go's or Python's. With real processes of both builds, a producer stored
the IDs 5 to 9 in one batch before the upgrade. Its next run was told 5, and its repeat of 7 to 9 was stored twice. The same holds for a batch that was stored while the policy was off.

The other IDs are only in the entry itself, and the state no longer says where that is once its receipt has been read. So where the retention has taken the entry, no fix is possible:
a last batch of 5 alone leaves the same state as one of 5 to 9, and after it the IDs 7 to 9 must be stored. `a_batch_is_stored_although_one_from_before_the_policy_could_have_held_its_numbers` shows that.

**An attempt, where the entry is still there.** A new owner replayed a topic under the policy from its oldest entry, if some name had a number and no count, and completed that name's last batch.
The test of the open bug then passed. But the saved state does not say which client a name had, so Java's names set it off too, and it does not say where to stop. A topic of 20 MB with one Java producer needed 79 reads
before its shard was served, instead of 2, and needed them again at the next takeover. A saved mark could end the repetition, but the upgrade would still stall each shard for as long as it takes to read all that it keeps,
and for good if one old entry cannot be read. To look back only so far misses the names that have been quiet for longer. So the attempt was dropped: it would stall every such cluster, to spare one batch's repeat for each name, once.

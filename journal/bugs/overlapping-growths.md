# Overlapping growths lost a subscription, or brought one back

**This is mended.** Two growths of one topic overlap when a caller repeats a slow one. The simulator found both bugs.

- The later one took back the copies on partitions that it had seen unlisted, after the earlier had listed them and finished. If it then failed, those partitions lacked the subscription for good, and it missed their messages.
- A slow one copied a subscription that had been deleted since it had read the list, after the other had listed the partitions.

**Fix.** A copy is taken back only while the partitions are unlisted, and made only while the first partition has the subscription. Both are checked after the owners have given their marks.
Once it has listed them, a growth voids all earlier marks, and then looks at every new partition, and not only at the first.

**Test.** `growths_and_deletions_leave_the_partitions_alike`, and the planted bugs `growth-takes-back-the-listed` and `growth-copies-the-deleted`.

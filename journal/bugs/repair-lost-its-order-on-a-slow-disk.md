# Repair lost its order on a slow disk

**How it showed.** `what_has_the_fewest_copies_is_repaired_first` failed once on an overloaded machine: the generation with two copies was pulled beside the one with a single copy.

**Cause.** Pulls take turns at the node's rate limit, the most urgent first. But a pull that still waited for its last round to be synced missed its turn, and a less urgent one took it.
So on a disk that is slower than the limit, all pulls advanced alike, and the last copy of something stayed alone for up to four times as long. The logs of the failure do not time the syncs.
This is the cause that reading found, and a directed test shows the same order.

**Fix.** While a pull waits for the node's own disk, no less urgent one asks for more. A pull that waits for its source holds up no other, since that source may be slow for good.

**Test.** `a_slow_disk_does_not_give_an_urgent_pulls_turns_to_another`. The test that failed is unchanged.

**Cost.** Pulls of different urgency overlap less, so a mixed repair can take longer as a whole. That was not measured. Pulls of the same urgency overlap as before.

**What that fix got wrong.** A pull that was held kept its place among the four that may run. So generations that became urgent in the middle of a repair passed through one place, or waited until a lesser pull had ended.
Now a pull counts only against those that are no more urgent than it is, and at most eight run. `pulls_that_are_under_way_keep_no_more_urgent_one_from_starting` shows it.

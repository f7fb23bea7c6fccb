# A growth took back a new subscription's bookmark

**How it showed.** On an overloaded machine, a subscription that was deleted and made anew during a growth once missed the new partition's first message. 61 further runs did not show it.

**Cause.** After listing the partitions, the growth saw that a subscription which it had copied was gone, and removed it from the new partitions. If the subscription was made anew between that look and the removal, the removal took its [bookmark](a-slow-client-missed-new-partitions.md) away. That is the only order that we found by reading; the run itself left no trace.

**Fix.** A growth takes nothing back from a listed partition. It need not, since an operator's deletion covers the growth's partitions itself. A consumer's own deletion in the last moment before the listing now leaves the copies, as it does just after a growth.

**Test.** `nothing_is_taken_back_from_a_listed_partition`.

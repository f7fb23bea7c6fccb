# Members whose disks had been full never formed a quorum again

**How it showed.** The disks of all three members filled up. A minute after there was room again they still waited for each other.

**Cause.** Any exit of a starting etcd marked its disk as unusable for as long as the supervisor ran. With no usable majority, nobody could let the others
rejoin.

**Fix.** A disk on which etcd has exited is tried again after ten seconds, unless the others have let the member rejoin by then. That is no more than a restart
of the supervisor would do.

**Cost.** None.

**Test.** `members_try_their_disks_again_after_all_were_full`.

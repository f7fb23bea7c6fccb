# With a rack down, a hung node stops publishes for seconds

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Two nodes have each paused for 1.8 s, and one rack of three is down. One of the two remaining seats then hangs, while its rack has healthy nodes. Publishes stand still for 6 s, and for 0.6 s without the earlier pauses.

**Cause.** The longer patience that jitter earns should end once a quorum waits. But `Nodes::judge` in `ledger/src/owner/nodes/review.rs` does not count an empty seat, or one without a link, as failed.

**Proposed fix.** Count those seats too.

**Test.** The case `racks/hung-node-beside-a-lost-rack`, which is expected to fail.

# Busy lanes share one storage node beyond its limit

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Two of eight lanes each write 0.9 of the limit, and the others are idle. Once the sharing had begun, two nodes took 1.8 times the limit, while 11 of 15 rested.

**Cause.** `Consolidation::sharing_for` in `ledger/src/owner/consolidation.rs` takes every lane to write the mean, and `set_of` deals lanes by rank alone.

**Proposed fix.** Have the nodes report the busiest lane's rate too, or keep a lane that is far above the mean on the ring.

**Test.** The case `limits/hot-lanes-share-a-node`, which is expected to fail.

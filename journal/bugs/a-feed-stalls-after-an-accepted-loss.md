# A feed stalls after the accepted loss of a head

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** The bucket loses the head of a generation in a volume, and the operator accepts that. If that generation's last entry has its feed's pointer in the next one, as a roll under load often leaves it, the feed stops for good. `ShardStuck` names the missing head, and `accept-loss` says that nothing is known to be lost.

**Cause.** `Reader::flush` in `ledger/src/owner/reader.rs` passes over given-up entries only at the start of a gather. `Archive::plan_gather` in `pack/src/read.rs` then fails the whole gather for a later one.

**Proposed fix.** No read should ask for an entry that has been given up, and a gather should fail only for its first entry.

**Test.** The case `archive/feed-stalls-after-an-accepted-loss`, which is expected to fail.

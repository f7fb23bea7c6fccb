# A bucket's outage stops backlogs that are on the disks

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** On one thread, 300 subscriptions with entries of 128 KB are behind in a bucket that is down. Another tenant's consumer gets none of its 100 newest messages in 30 s, and all of them once the bucket is back. Beside 91 such subscriptions it is served.

**Cause.** `Fetcher::start` in `topics/src/subscription/fetch.rs` reserves up to 256 KiB of the lane's read budget until the read is answered. An overdue read leaves the background window, but keeps that reservation.

**Proposed fix.** A read that has failed or is overdue must hold nothing that others need. Give its reservation back, and take it again at the next try.

**Test.** The case `archive/outage-stops-backlogs-on-the-disks`, and `known_issue_a_reader_that_waits_for_the_bucket_holds_up_nobody` in the simulator. Both are expected to fail.

# A Shared subscription that had caught up waited for the bucket

**Open, and not traced to its cause.** The simulator found it, in seeds 22 and 39 of the first 50 with `--outage history`. It has not been shown on real processes. Nothing is lost.

**How it shows.** Every subscription has acked everything, and the history is in the bucket, which then goes down. A Shared subscription is not sent a new message that is on the disks, and its shard says that an old generation cannot be read. In seed 22 it got all but the last of the new messages, and the topic's other consumers got that one too.

**What is ruled out.** Both runs have the default budget for reads, so it is not [the reservation that is never returned](a-buckets-outage-stops-backlogs-on-the-disks.md). Neither has merged history.

**A guess.** The message may be a delayed one, which only a shared subscription holds back. It is read again when it is due, and that read may wait behind one for the bucket.

**Test.** `known_issue_a_subscription_that_has_caught_up_goes_on_without_the_bucket`.

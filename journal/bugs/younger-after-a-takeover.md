# A message outlived its time to live after a takeover

**This is now a term of promise 4.** [An exact date](../append-time.md#the-list-was-withdrawn) cost either every publish or a resend's right answer. What follows is the first fix, which has been deleted.

**How it showed.** Under a limit of 6 s, a message was delivered 47 s after its receipt. Its broker had died just after sending that.

**Cause.** An entry's time is saved up to 80 ms after it is confirmed. A successor dates the entries whose times are not saved by the takeover, which may be
much later.

**Fix.** Under a time to live, a receipt waits for the commit that saves its entry's time, and so does all that the same producer is told after it. An entry
without a saved time has then never been acknowledged, and the takeover is its right date.

Nothing cheaper is exact. A time that is written with the entry, or ahead of it, is there whether or not the receipt was sent. An entry that is first
acknowledged after a long outage would then expire at once, undelivered.

**Cost.** A publish to a topic with a time to live takes two to three round trips to storage instead of one, and its shard commits its state that often. Other
topics pay one comparison. The broker's histogram of latencies leaves that wait out. Such a publish also [waits for a snapshot](receipts-waited-for-a-snapshot.md). A time to live that is first set after the broker died still finds those
last messages dated by the takeover.

That last case stays open. An owner that dies just before a receipt and one that dies just after it leave the same disks, and the first message must have its whole life
ahead while the second must not. So the only cure is to delay every receipt as above, on topics without a time to live too.

**An attempt that was undone.** We built that, and the test of the open case passed. But with 10 ms added to every sync and 500 messages a second, the median publish took 58 ms instead of 26, in three alternated runs of each on
a busy machine. A producer that waits for each receipt would so get under half its rate, and every shard that is published to would commit its state without a pause. That is the price for every user, at all times. What it buys is
that the messages of a dead broker's last 80 ms expire on time, under a limit that did not exist when they were sent. They are neither lost nor doubled. A topic that needs this can have it: any time to live, however long,
turns the wait on.

**A second attempt, also undone.** Speed alone is no reason to drop a fix, so we made the change again (`must_wait` in `postponed_receipts.rs` is true for every persistent topic) and looked for what it breaks. It gives every topic
[a stall](receipts-waited-for-a-snapshot.md) that only those with a time to live have now.

| Trial | Without the change | With it |
|---|---|---|
| The auditor's `steady`, publish p99 against a limit of 10 ms | 7.1, 7.0, 7.1 | **11.2, 11.1, 11.1** |
| The same, p50 | 4.2, 4.2, 4.2 | 7.7, 7.6, 8.0 |
| The auditor's `catch-up`, p99 against a limit of 12 ms | 7.1, 8.1, 9.8 | **12.2**, 11.3, 11.3 |
| `storage/all-disks-slow`, receipts a second in the worst 10 s, against a floor of 1,000 | 2,272 | **0** |
| `storage/slow-disks-and-small-generations`, slowest publish against a limit of 15 s | 7 s | **20 s** |
| Slowest publish beside a snapshot of 159 MB, on healthy disks | 0.08 s | 0.79 s |
| The same with syncs of 200 ms | not run | **a send timed out after 30 s** |
| The same with syncs of 1.2 s, and about 146 MB | 8.8 s | **five sends timed out** |

The auditor ran on idle machines, at `c2a6fd2` with and without the change. The runs of `steady` were alternated, and those of `catch-up` were not. The other rows are one run each on a busy machine, of `ce8e3e9` and of `2499fc42` with the change.
The cases `full-restart`, `full-rewrite`, `full-inodes` and `hung-disk` passed. Four tests of `pulsar` failed, of which one asserts that publishes do not wait for a snapshot. We did not look into the other three.

We then let a commit that somebody waits for begin while earlier ones are in flight, unless one of those is a snapshot. Both slow cases failed as before, with 0 receipts and 20 s, and five sends timed out again.

We judge the new bug to be the worse one. A send that times out may be stored all the same, so an application that repeats it has it twice, and that would reach users who never set a time to live. The old bug keeps a few messages for too long.

**Test.** `an_entry_whose_owner_outlives_it_by_a_tenth_of_a_second_is_not_made_younger_by_a_takeover` and
`a_time_to_live_that_is_first_set_after_the_owner_died_counts_from_the_receipt`.

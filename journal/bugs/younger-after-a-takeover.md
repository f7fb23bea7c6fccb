# A message outlived its time to live after a takeover

**How it showed.** Under a limit of 6 s, a message was delivered 47 s after its receipt. Its broker had died just after sending that.

**Cause.** An entry's time is saved up to 80 ms after it is confirmed. A successor dates the entries whose times are not saved by the takeover, which may be
much later.

**Fix.** Under a time to live, a receipt waits for the commit that saves its entry's time, and so does all that the same producer is told after it. An entry
without a saved time has then never been acknowledged, and the takeover is its right date.

Nothing cheaper is exact. A time that is written with the entry, or ahead of it, is there whether or not the receipt was sent. An entry that is first
acknowledged after a long outage would then expire at once, undelivered.

**Cost.** A publish to a topic with a time to live takes two to three round trips to storage instead of one, and its shard commits its state that often. Other
topics pay one comparison. The broker's histogram of latencies leaves that wait out. A time to live that is first set after the broker died still finds those
last messages dated by the takeover.

That last case stays open. An owner that dies just before a receipt and one that dies just after it leave the same disks, and the first message must have its whole life
ahead while the second must not. So the only cure is to delay every receipt as above, on topics without a time to live too.

**An attempt that was undone.** We built that, and the test of the open case passed. But with 10 ms added to every sync and 500 messages a second, the median publish took 58 ms instead of 26, in three alternated runs of each on
a busy machine. A producer that waits for each receipt would so get under half its rate, and every shard that is published to would commit its state without a pause. That is the price for every user, at all times. What it buys is
that the messages of a dead broker's last 80 ms expire on time, under a limit that did not exist when they were sent. They are neither lost nor doubled. A topic that needs this can have it: any time to live, however long,
turns the wait on.

**Test.** `an_acknowledged_entry_is_not_made_younger_by_a_takeover`. The simulator no longer lets a takeover date an acknowledged entry anew.
`known_issue_a_time_to_live_that_is_first_set_after_the_owner_died_counts_from_the_receipt` is expected to fail.

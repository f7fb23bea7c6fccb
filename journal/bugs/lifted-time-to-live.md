# A time to live that was lifted went on expiring

**How it showed.** An operator removed a time to live and rewound a subscription. For up to five seconds the old limit acked the messages again, undelivered.

**Cause.** Each topic keeps a copy of its time to live, which only housekeeping refreshed.

**Fix.** The policies count their changes, and a topic refreshes its copy before each round of dispatch if that count has moved.

**Cost.** One comparison for each round.

**Test.** `a_time_to_live_that_was_just_lifted_expires_nothing`.

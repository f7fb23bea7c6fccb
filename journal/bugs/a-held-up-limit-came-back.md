# A limit that was held up on its way came into force after it had been lifted

**How it showed.** By reading, and then with a real broker. A request that sets a time to live was carried out whenever it arrived. If a proxy had held it up, while its caller
gave up, set the limit elsewhere and later lifted it, the limit returned and dropped messages.

**Cause.** [The redirect that shows a caller to be waiting](a-late-request-acted-on-what-came-after-it.md) was asked only of deletions, skips and seeks.

**Fix.** It is also asked of every change to a retention, a time to live, a backlog quota or Pulsar's deduplication. For a caller that follows no redirect, the bug stays open with those others.

**Cost.** One more round trip for each such change by Java's or Go's admin library, or by `ledgerline`.

**Test.** `a_stock_librarys_request_that_is_held_up_on_its_way_does_nothing`.

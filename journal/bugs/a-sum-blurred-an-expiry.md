# A sum of sizes blurred the count of what expired

**Found by** the simulator, once it compared each subscription's count of drops with the messages that nobody had acked (`sim/src/check/drops.rs`).

**How it showed.** Of 14 expired messages, 12 were counted.

**Causes.** Two sums were joined unless an expiry could end at their joint. But a sum of like batches may have such places inside it, and joining it to unlike ones made those inexact. And entries that a takeover has recovered expire at places of their own, which nothing heeded.

**Fix.** No sum of unlike batches has such a place, or a cursor, anywhere inside it (`blurs_a_drop` in `topics/src/backlog/tidy.rs`).

**Test.** `like_batches_are_counted_exactly_as_they_expire_behind_unlike_ones`.

Seed 77111000033528 showed a third cause. A read in the middle of a sum shares its messages out by estimate, and a part that was later read took its surplus with it. That now goes back to the part before
(`reads_that_cut_a_sum_apart_lose_no_message`). Parts that are acked unread can still leave the count a little off.

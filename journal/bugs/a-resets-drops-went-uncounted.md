# A reset's drops behind an open transaction went uncounted

**Found by** an independent test of the core. A reset to the latest dropped 101 messages, and counted one.

**Cause.** Only `drop_unacked` counted, and it stops at the stable end. The reset then acked its gaps, or moved beyond that end.

**Fix.** `seek::count_withheld_drops` counts the rest.

**Test.** `a_reset_counts_what_it_drops_behind_an_open_transaction`.

**A second fault.** An aborted message was counted too, here and wherever a limit passed one behind an unacked entry. [One function now counts](../counting-drops.md), and leaves the void out. The tests are `a_reset_counts_no_aborted_message_behind_an_open_transaction` and the next.

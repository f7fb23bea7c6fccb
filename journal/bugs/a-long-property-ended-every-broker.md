# A long property ended every broker that described it

**Found by** a model tester, on the real program. It is mended.

**How it showed.** An admin of one topic gave it a property of 33,000 bytes, and asked for its settings by Kafka's protocol. Each broker that was asked aborted.

**Cause.** A string of that protocol has at most 32,767 bytes, and `Head::answer` panicked when an answer could not be encoded.

**Fix.** An answer that cannot be encoded closes its connection, whatever its call.

**What it costs.** Nothing.

**Tests.** `a_setting_that_no_answer_can_hold_does_not_end_the_lane`.

# A broker's fast clock expired a device's orders

**Found by** reading [the fix for limits](one-fast-clock-deleted-early.md). An order with a Message Expiry Interval of an hour was dropped by a broker whose clock was a day ahead.

**Cause.** That interval is no limit, so it needed no lease, and went by the machine's clock alone.

**Fix.** A message that seems to have expired waits while the other nodes do not bear the clock out (`Deliveries::send`). No retained message is cleared by such a clock either.

**Cost.** The device's later messages wait behind it, until the clock is mended or the device calls another broker.

**Tests.** The case `expiry/device-meets-a-fast-clock`, and `a_clock_that_is_doubted_clears_no_retained_message`.

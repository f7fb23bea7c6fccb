# A resend keeps other messages past their time to live

**This is open.** A review of the promises' exceptions found it there, with neither a proof nor an attempt.

**How it shows.** Two producers have a message stored each, and the broker dies for longer than the time to live. The first resends. The second's message, which had its receipt, is then delivered too.

**Cause.** A resend gives [all later recovered entries](../append-time.md#what-is-given-up) the takeover's date, since a cursor's floor moves only over a prefix. In a feed it does that for all recovered pointers.

**Nothing has been tried.** A subscription would have to drop single entries around the resent ones.

**Test.** `terms/message-behind-a-resend-expires` is expected to fail. It passes if the messages' times were saved before the kill.

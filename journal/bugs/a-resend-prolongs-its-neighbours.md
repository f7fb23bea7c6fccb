# A resend keeps other messages past their time to live

**Closed by a change of promise 4: [every entry that a takeover recovers is dated by that takeover](../append-time.md#the-list-was-withdrawn), and a resend changes no date.** A review of the promises' exceptions found it there, with neither a proof nor an attempt.

**How it shows.** Two producers have a message stored each, and the broker dies for longer than the time to live. The first resends. The second's message, which had its receipt, is then delivered too.

**Cause.** A resend gives [all later recovered entries](../append-time.md#what-is-given-up) the takeover's date, since a cursor's floor moves only over a prefix. In a feed it does that for all recovered pointers.

**A fix was designed, and not built.** Each resent entry would be struck off alone, in a new record. The dispatcher and its flat path would wait at each other outlived entry and then ack it singly, and a feed would need a map from its sources' recovered entries to its pointers.
The entries behind a resend are mostly its own producer's, with their resends on the way. Any that came late would then be dropped and refused, where today they are delivered.

**Tests.** `a_resend_makes_nothing_younger`, and `terms/message-behind-a-resend-expires`, which now waits until the messages' times are saved before it kills the broker.

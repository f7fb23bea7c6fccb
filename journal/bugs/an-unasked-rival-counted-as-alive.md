# A rival that was never pinged counted as alive

**Found by** the promise check's `gateway` with the seed 657268, at `87f651cd`. A gateway paused and a rack was cut off. An Exclusive consumer of Go's lost its connection, and then a second one in the middle of its subscribe. On the third it was told `ConsumerBusy`, and closed for good. Release 0.1.0 has the fault too.

**Cause.** An attach that meets a rival waits while the rival's connection is pinged. `is_any_alive` takes a rival that owes no answer for one that has answered, if the attach has waited before. But the rival may be another by then. Here the second and third attaches both waited for the first. When that closed, the second was let in, although its connection was dead too, and the third was refused without a ping.
A script shows that order, for producers with a name too. The run itself had TLS, so its record cannot confirm the order, but the client's log fits it.

**Fix.** A rival counts as alive only if it has answered a ping since the attach first met any rival. The lane counts such answers, so an attach keeps one number and no list of rivals.

**Test.** `topics/twice-broken-client-returns`.

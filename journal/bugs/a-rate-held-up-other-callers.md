# One topic's rate held up other callers' publishes over HTTP

**Symptom.** After two large publishes to a topic with a rate, another tenant's waited 20 s and got 503.

**Found by** an independent test of the clients, at `c85e633d`. `451d1bec` has it too.

**Cause.** A rate makes a connection rest, and the next caller was given the same link.

**Fix.** On such a link, each attach replaces the rest by what its own topic owes. So a caller on a fresh link now waits for the rate too.
To keep links by topic would have cost a fleet a handshake for nearly every publish.

**Test.** `caps/http-caller-waits-for-its-own-rate`.

# A test took a pong for a refusal

**Found by** CI on a busy machine, where the scenarios of `behind.rs` failed in two runs of three while they filled their topics.

**Cause.** The second failure printed what a send had got: a pong. A broker sends those unasked to a publisher that it throttles, whose own pings are stuck behind its sends. The test demanded a receipt as the very next command.

**Fix.** It passes over pongs there. Every attach must still succeed, and every send get its receipt.

# A broker that started during a roll call denied granted rights

**Found by** an independent test of [the catalogue's one history](../one-catalogue.md), which had made it last longer.

**What happened.** Until the roll call was over, a secured broker answered 403 over HTTP to every role whose rights were grants.

**The cause.** Its HTTP port judged callers before it had read any grant.

**The fix.** Until then, a valid token that lacks a right gets 503.

**The test** is `security/early-broker-denies-no-grant`.

# A device stayed deaf if its right came back after its topic's deletion

**Found by** an independent test of devices. It was connected and had its session, but got nothing. If it subscribed again, the orders before that were lost.

**Cause.** A connection without the right to consume threw its home's copy of the filters away, so that it would make no subscription.

**Fix.** It keeps them, and puts them back once it has the right (`Links::note_grants`).

**Test.** The case `security/consume-is-granted-after-a-deletion`.

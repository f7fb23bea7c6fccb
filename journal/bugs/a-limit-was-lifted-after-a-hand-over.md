# A limit was lifted at a site that had been handed over

**Found by** an independent test of the operator's tools. The time to live was still in force at the new site, and dropped 20 of 20 messages.

**Cause.** `ledgerline retention` writes to etcd itself, and only the brokers refused changes.

**Fix.** It looks at the site's record before a change and after it, as they do.

**Test.** The case `backup/hand-over-mends-the-bucket`.

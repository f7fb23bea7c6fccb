# A subscription at the latest began inside a commit

**Found** by an independent test of billing, as a lead.

**How it showed.** A subscription that was made while a transaction was open got only the later part of its commit.

**Cause.** "The latest" was the end of what is stored, although consumers see a topic end at its oldest open transaction.

**Fix.** A new subscription or reader begins there. It so also gets the plain messages that waited behind that transaction.

The same test saw a time to live drop the older part of a commit that had stayed open for longer. That is the limit at work: it counts from each publish, and the drop is counted. The manual now says so.

**Test.** `a_subscription_at_the_latest_gets_all_of_a_commit_that_follows`.

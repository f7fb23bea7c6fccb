# A topic's age limit was refused in a namespace that keeps nothing

**Found by** an independent test of the fixes. `topics retention T --age 7d` was refused as malformed where the namespace's retention was 0 and 0.

**Cause.** The request was checked beside the zero size that the topic inherited before it, which a topic with a limit of its own no longer inherits.

**Fix.** It is checked by what is in force after it (`keep` in `admin-api/src/retention.rs`).

**Test.** `a_topic_may_have_an_age_alone_in_a_namespace_that_keeps_nothing`.

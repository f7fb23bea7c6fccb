# A schema that was deleted on Pulsar stops a migration's copy

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** A topic's schema was once deleted on Pulsar, and a message of that schema is still stored, even an acked one. Only leaving the whole topic out helps.

**Cause.** `version_for` in `migration/src/schemas.rs` finds no version for that message, and the plan does not look at schemas.

**Proposed fix.** Have the plan name such a topic, and give the operator a way to copy those messages without a version.

**Test.** The case `migration/deleted-schema-stops-the-copy`, which is expected to fail.

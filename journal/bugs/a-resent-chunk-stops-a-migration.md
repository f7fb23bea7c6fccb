# A chunk that Pulsar stored twice stops a migration's finish

**Open.** A model tester found it on real processes. The cause comes from reading the code, and no fix has been tried.

**How it shows.** Pulsar without deduplication has a last chunk twice, as after a lost receipt. `finish` refuses for ever, and deleting the subscription on the target does not help.

**Cause.** `Listed::is_owed` in `migration/src/listing.rs` counts every last chunk, while `copy_until` leaves those without a head behind.

**Proposed fix.** Have the listing and the copy share one rule for which chunks make a message.

**Test.** The case `migration/resent-chunk-stops-the-finish`, which is expected to fail.

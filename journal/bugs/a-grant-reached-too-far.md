# A grant on a topic reached too far, and lasted too long

**Symptom.** A grant on a non-persistent topic opened its persistent namesake. One on a partition outlived the topic's deletion, and a revocation on the whole topic. A partition's administrator could delete the whole topic's schema.

**Cause.** Rights were keyed by the name without its domain, and each call treated a partition as a topic of its own.

**Fix.** Rights are keyed by the catalogue's path. A deletion or a revocation covers the partitions, and a change through a partition's name needs the right on the whole.

**Test.** `security/permissions`, and `a_right_on_a_topic_opens_only_that_topics_paths`.

That case also showed that a forced deletion of a namespace failed if a topic had a grant: it took its own removal of that grant for somebody's change.

# A deleted tenant's time to live dropped its successor's messages

**Who found it.** An independent test of the operator's tools.

**How it showed.** A namespace that came by use got `retention set --ttl`. Its topic and tenant were deleted and made anew, and 20 of 20 unacked messages expired.

**Cause.** That command wrote no record of the namespace, which therefore vanished with its last topic. The tenant's deletion did not find its limits.

**Fix.** The command writes the record, as the admin API does. A tenant's deletion also takes every limit under its name, since limits can be set ahead of a namespace.

**Test.** `a_namespace_with_limits_outlasts_its_topics`, `limits_that_were_set_ahead_of_a_namespace_go_with_its_tenant`.

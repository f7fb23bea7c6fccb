# A site that was handed over still took a change of limits

**Who found it.** An independent test of the operator's tools.

**How it showed.** `retention set --ttl none` succeeded after `cluster hand-over`. At the new site the time to live dropped 20 of 20 messages.

**Cause.** The command writes straight to etcd, and only the brokers' routes refused.

**Fix.** The write is guarded by the absence of the site's record.

**Test.** `a_site_that_is_handed_over_takes_no_change_of_limits`.

# "Keep for an hour, size 0" kept nothing

**Symptom.** The admin API accepted a retention of 60 minutes and 0 MB, and then every acked message was over the size limit.
Whoever writes that means "no limit on size".

**Found by** sending the same requests to Pulsar (`scripts/compare-admin`), which answers 400.

**Fix.** One limit of zero without the other is refused, and so is anything below -1.

**Test.** `aRetentionOfSizeZeroIsNotTakenForNoLimit` in `tests/java`.

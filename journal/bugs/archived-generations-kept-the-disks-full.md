# Archived generations kept the disks full

**Symptom.** The disks filled while the object store was down. It returned and took everything, but publishes stayed refused.

**Found by** an independent test of the operator's tools, at `c85e633d`. `451d1bec` has it too.

**Cause.** A shard's newest eight generations stay on the disks. The outage had gone into a few, and a shard that takes no entry does not roll.

**Fix.** An archived generation also leaves when one of its holders is full.

**Test.** `archive/full-disks-give-up-what-is-archived`.

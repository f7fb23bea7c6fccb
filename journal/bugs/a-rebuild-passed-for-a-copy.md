# A rebuilt cluster passed for a copy

**Symptom.** A cluster crashed twice in quick succession, and its etcd was rebuilt. Its brokers then said that a copy had used the bucket, and deleted nothing more from it.

**Found by** an independent test of the operator's tools, at `e59ec510`.

**Cause.** A rebuild knows only the generations that are still listed or on a disk. The newest restore point named one that had been trimmed since, which so looked like [another history's](a-copy-swept-while-the-original-was-stopped.md).

**Fix.** Such a generation is no evidence if the store was rebuilt after the point, and that rebuild found a later generation of the shard.

**Cost.** A copy that has run without ever reaching the bucket, and is then rebuilt, is noticed only by its directories and addresses.

**Test.** The case `backup/rebuild-is-no-copy`.

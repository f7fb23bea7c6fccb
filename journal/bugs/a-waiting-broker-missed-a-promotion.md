# A broker that waited for a roll call missed a promotion

**Found by** an independent test of the fixes to etcd's restore. The old site confirmed 705 publishes, 20 s after the promotion.

**Cause.** A starting broker looked at the bucket once, and then waited for etcd, which now answers only after the roll call.

**Fix.** It looks while it waits, and again before it serves.

**Test.** The case `backup/waiting-broker-sees-a-promotion`.

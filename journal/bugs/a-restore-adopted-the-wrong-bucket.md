# A restored cluster adopted a mistyped bucket

**Found by** an independent test of the bucket. The original was stopped, and the new cluster refused the right bucket for good.

**Cause.** The first bucket that a broker met became the cluster's. The keeper did not check its bucket at all.

**Fix.** A restore records the identity of the bucket that it reads. With `--dir` it first reads that back through each broker's URL. The keeper confirms it before each beat.

**Test.** The case `backup/restore-checks-the-brokers-bucket`.

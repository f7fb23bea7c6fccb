# A hand-over and a restore vouched for objects that were gone

**Found by** an independent test of the bucket. Both said that nothing was lost, and 0 of 6 messages were read.

**Cause.** A hand-over trusted the records' marks, and a restore looked only for each shard's newest head. A point from before an accepted loss was restored in the same way, and its readers waited.

**Fix.** Before it hangs up, a hand-over has a broker examine what only the bucket has. It then reads back, and mends, all that the disks still have. A restore examines every generation, and refuses a hole unless it is given `--even-if-data-is-lost`. To examine is to read each head and each pack of up to 256 KiB, and to compare the size of the others; reading terabytes would hold a restore up for days. **Cost:** two requests for each generation, 128 at a time.

**Test.** The cases `backup/hand-over-mends-the-bucket` and `backup/hole-is-refused-until-it-is-accepted`.
